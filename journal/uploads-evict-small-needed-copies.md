# Uploads evicted needed copies for which a satellite had room

**Found** by [the fault search](fault-search.md), in the simulator: seeds 27324, 405079, 424633 and others broke rule B of promise 5. **Partly fixed.** All figures are simulated.

**Symptom.** A satellite of 17 MB evicted a copy of 32 KB that it would have delivered four minutes later, and kept 9 MB of other copies.

**Cause.** A grant takes its space before its bytes arrive, so a store that accepts uploads always has megabytes unused. Any smaller victim had room. [The rank](relay-eviction.md) chose victims mostly by age.

**Fix.** With fewer than 1,024 needed copies, an upload first evicts the one whose size most exceeds the bytes that are over two cycles newer, which rule B does not count. A full robot keeps copies in the same order.

**Undone.** For an hour, uploads also left four fifths of a satellite, but at most 32 MiB, to those copies, except a link's first upload, last copies and named payloads.
That [lost last copies](needed-share-refuses-last-copies.md) and [stopped large uploads](needed-copies-stop-uploads.md). The figures below that mention sparing or a share, and those of "What remains", include it.

The sample is the 13 failing scenarios and 329626, at six run seeds each. All rows but the first have the fixes of the same day for robots' passes.

| Change | Late runs of 84 |
| --- | --- |
| None | 46 |
| Robots' passes | 29 |
| Evict the largest first | 24 |
| Evict by that excess | 25 |
| Spare half, in the old order | 21 |
| Spare half, by excess | 15 |

With twelve run seeds, shares of 0.5, 0.67 and 0.8 left 29, 32 and 20 of 168 runs late; 12 of each are 26073. These figures are from the scenarios on which the share was chosen.
Doubling the weight of size in the rank, and robots that keep their smallest copies, gained nothing.

[An earlier attempt](relay-eviction.md#sparing-needed-copies-from-custody) at sparing broke promise 4, because a first upload met the remembered failure of another's ranking. A ranking that spares copies is not remembered.

**Cost.** On those scenarios, the mean time to save is 1.5% longer at a share of 0.8 than at 0.5. Without the limit of 32 MiB, the saved share of `tests/backlog.rs`, whose satellites have 400 MB, fell from 0.819 to 0.793.

**Robots.** In 329626 a full robot evicted a needed copy for a slightly older one, whose bytes then took long to arrive. A relay displaces a robot's copy only if it ranks two cycles higher.
Late runs of that scenario fell from 4 to 2 of 60 with this change alone. Over all variants that we tried, 6 of 240 were late with it, and 32 of 300 without. Sparing what a linked station has requested gained nothing.
18108 and 202467 had 3 late runs of 16 before, and 5 after. `relayed_copy_displaces_only_a_much_younger_one` tests the margin.

**What remains.** All 14 scenarios pass at their own run seeds. At eight unused ones, 6 of 112 runs are late: of 18108, 27324 and 202467. 329626 and 424633 have been late at others.
26073 passes because of a correction of the checker. In the runs that we traced, a first upload, or a station's grants for older copies, evicted a copy for which the store then had room.
Evicting only when bytes arrive would remove that, and needs a store that overcommits.

**Tests.** `large_needed_copy_is_evicted_before_small_ones_that_are_under_two_cycles_newer` and `upload_evicts_much_newer_needed_copies_before_a_larger_old_one`, in `cairn-core/src/tests/eviction/relays.rs`.

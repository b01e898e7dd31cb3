# The last copy was evicted or not sent

Found by the fault search (scenarios 141123, 329626 and 118215), and on real processes by the custody tester, a model. Another model traced each loss to one decision.
All figures here are simulated.

**How it showed.** After stations lost their disks, a saved observation ended without a copy, although a node had it and knew of the loss.
Scenario 141123 did so at 38 of run seeds 1 to 40. On real processes, a robot evicted the only copy after two stations were revoked, and a restart exposed a copy with a void receipt to downloads.

**Cause.** "This may be the last copy" was an event, kept in five sets with five entry conditions, four of them in memory only. A copy lost the mark if it arrived
after the news (118215), if its node restarted, or if it reached a station (329626). A revocation was no loss at all. And one remaining receipt counted as a safe copy,
although a wiped station that stays down cannot void its receipts (141123).

**Fix.** Robots and satellites share one evaluation, `durability/last_copies.rs`; [protocol.md](../docs/protocol.md#last-copies) has its rules. Three more decisions were wrong in 141123:

- A lease from before the loss postponed the upload, although its holder had dropped the copy on two receipts.
- A copy went in ranges to two carriers, and the station lost the first ranges before the rest came. The second carrier gets the whole.
- A full satellite dropped custody on the silent station's receipt.

A put also evicted copies at risk before pinned ones, and for mere headroom.

**Attempts.** Failures of 141123, by run seed:

| Variant | Failing |
| --- | --- |
| The shared evaluation alone | 5 of 40 |
| Earlier leases end, and a station's new receipt cancels its own loss | 2 of 40 |
| The origin's second copies also precede first uploads, and the sender of a download counts as a carrier | 3 of 160, all on a copy split in ranges |
| The origin's own copies precede those of others, and so do its second copies | 4 of 40 |
| Every second copy precedes first uploads | 13 of 40 |
| The second variant, with the whole payload for the second carrier; the sender counts as a carrier | 0 of 160, and kept |

**Losses that no node could know of.** In 109483, 5000369 and 826274, observations miss a deadline of promise 5, and the stations that hold them are then wiped. Each other copy is destroyed,
or is evicted before news of those wipes can arrive. At such an eviction the node's state is the same as in a run without the wipes. A full store that keeps accepting data must evict some copy that two
stations hold, and the wipes can hit exactly that one, so a policy can only choose which. The checker called these lateness, and calls them losses.
In 826274 the origin evicted its copy a minute after the release. That choice is cheap to improve: a robot evicts its own recent observations without a third receipt after the rest of its ordinary cache.

**Tests.** In cairn-core: `tests/eviction/last_copies.rs` and `station_loads_its_sole_copies_first_while_another_recovers`. In the simulator: the three scenarios, 141123 at nine run seeds.
The lateness in 109483 and 5000369 had [causes of its own](robots-waste-last-route.md).

**Result and cost.** The avoidable losses of the three scenarios are gone, and 826274 keeps promise 2. The total of losses has not fallen.
On the scenarios that 0.3.0 draws from seeds 9400000 to 9402999, together with the other fixes up to [those of leases](confirmation-is-not-progress.md):

| | 0.3.0 | Fixed | Paired standard error |
| --- | --- | --- | --- |
| Saved, and without a copy at the end | 240 | 245 | 18 |
| Refused captures | 9,421 | 9,412 | 25 |
| Accepted and never saved | 17,971 | 18,081 | 38 |
| Entry recall | 0.4260 | 0.4257 | 0.0003 |

With the later fixes, at b0b207a, the same rows are 188 (22), 9,380 (28), 18,031 (43) and 0.4249 (0.0004), and 141123 keeps promise 2 at run seeds 1 to 40.
Its total of lost observations has not fallen (477 before, 491 after, standard error 21), and 71 more are never saved.

New captures wait behind copies at risk, so more of them die with their origins' disks. Seed 9400400 then broke promise 4, with 32 s, until [its cause](simultaneous-links-withhold-last-copy.md) was fixed.
Scenario 329626 then kept promise 2 only by chance, because [stations did not recognize a wipe](wipe-looks-like-new-station.md).

After two losses, a full robot holds up to half of its store in custody, uploads it ahead of new captures, and takes no download, until the receipts of its cache arrive.
A new robot cannot date earlier losses, and treats them as recent for 16 cycles.

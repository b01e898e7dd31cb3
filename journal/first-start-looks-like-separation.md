# A station that was cut off at a fleet's start repaired a lost holder

## How it showed

Two tests on real processes each failed once in a full test run, and passed alone: `rebuilding_station_counts_as_unheard` and `station_that_loses_payloads_with_its_index_awaits_their_other_holder`.
In both, C is cut off, A and B save hazards, A dies, and B loses its index. B then claimed with only A unheard. The second claim omitted three saved hazards. It said `lacks_history`, so the default check failed, but one with `max_history_s` would have passed.

We had blamed the first failure on the test: its answer listed every hazard, so we guessed that the isolation had begun late. That was wrong. No headers could have excused that claim, because B had no state of A.
They probably came from the satellite, which that test does not isolate.

The simulator reproduced it at once. One station starts late, and C is cut off 0.1 to 15 s later: 26 of 48 runs omitted hazards, all with a cut in the first 4 s. The tests cut C off at the first claim, which can come that early.
On a host with a load of 200, they failed 18 of 120 runs before the fix.

## Cause

[B's repair](wiped-holder-escapes-claim.md) needs evidence that A and B were apart: a *set* of heard stations from one of them that lacks the other. Three things passed for such evidence.

| False evidence | Fix | Runs of the 48 that fail without this fix alone |
| --- | --- | --- |
| C had counted no state of A, and relayed an empty set for it. | C relays only the sets that it has. | 16 |
| A's set left out B because B still had a loss. Every new disk has one, and signs receipts all the same. | A set has every station that its author hears. | 0 |
| A set was from before the other's return, which C had already heard of. | C adds the stations that it hears to each other's sets. | 0 |

The last two fixes cover each other on terrestrial links. The third matters through satellites, where the stale set lasted for a cycle and not for seconds. The second keeps a set true for a reader that gets it late.

## Three more, found by reading

- **Receipts.** A station that lost its index can know a lost payload, and that only the silent station has a receipt for it. It still trusted the sets. It now stays unheard while it lacks the header of such a payload.
  It needs that receipt on its disk or from a peer, so this narrows the limit and does not end it.
- **Two losses.** A state from after B's start stood for all that its author could give, even with a loss. But a rebuilding station lists nothing of its earlier payloads. So a rebuilding A and a wiped B were both repaired by C, and claims omitted hazards that were intact on A's disk.
  A state with a loss now counts only while neither station has unindexed packs.
- **An earlier state.** A station that has a state of every other needs no repair, and that rule ignored partners. Through satellites, a state counts until the next one is due, so one from before the wipe sufficed.
  If the satellite with the later state failed, and the partner died, the claims omitted their last hazards for good (simulated). That rule now waits for partners too.

One suspicion did not reproduce. A state lists no headers of a stream of which its author holds no payload, so a full station might repair a wiped one ahead of those headers. With 399 hazards and links of 2 to 20 kbit/s, no simulated claim omitted one. We left it.

## A failed commit after an index loss

A start that finds payloads lost counts as wiped only if the header table has never been written. We suspected that a kill between the table's first write and the commit of that loss would hide it.
A kill alone cannot: the commit is the start's first, and the store's queue keeps it ahead of the write. But if that commit fails, its retry waits 2 s, and the table's first checkpoint can succeed meanwhile.
After a kill in that interval, the station took the loss for a small one, and claimed the retention period with only the other holder unheard (a unit test in `header_repairs.rs`; not tried on real processes).

The table's own writes now wait until that commit is durable. Suspending them only after a failure would be too late, because a write can already be queued. Suspending them at every start would change the timing of starts without a loss.

## Rejected

| Option | Why not |
| --- | --- |
| Let the tests wait until every station has counted every other | Real fleets start, and enrol stations, as the tests do. |
| Stay unheard for any lost payload without a header | A payload that had reached only the rebuilding station would stop the claims for the whole rebuild, if another station is dead. |
| Let the newer of a pair's two sets decide | That compares two stations' clocks. And the newer one can be from the second after its author's start. |
| Wait for the header copies of newly indexed packs | Built and removed: the state machine learns of those packs only at a restart, and states nothing until it has copied them. |

## Cost

Two stations that have never been seen apart stay partners. So if two are enrolled together and only one starts, that one stays unheard, and the claims stop, until the other has run or is revoked.
The same holds for a new fleet whose first station dies before another has started. The recall gate's `degraded` and `degraded-mesh` keep their cleared share of 0.810 (simulated).

## Tests

The new `wiped_station_is_not_repaired_by_*` in `tests/simulator/claims.rs` (cairn-testbed), `header_repairs.rs` (cairn-core), and `rebuilding_station_and_its_wiped_partner_do_not_repair_each_other` on real processes. Each failed before its fix.
The two tests that found the bug are unchanged.

The test of the ring read `cairn_unheard_stations` once, and failed once under load. At its speed, a running station whose state is 0.3 real seconds late is unheard too, so it now polls the metric as it polls the status.

# A claim omitted a hazard whose holders were dead and wiped, or dead and new

The [horizons](claim-horizons.md) were meant to leave one limit, an unnoticed rollback. Their author, a model, listed two more. Another model reproduced both.

## A wiped holder

**How it showed.** C is cut off. A and B save a hazard, A dies, and B is wiped and links to C. B took C's headers as its repair, and C claimed with only A unheard. In the simulator, the rover's claim omitted the hazards of the whole cut.

**Cause.** A repair assumed that any station without a loss has what the wiped one had saved.

**Fix.** A state names the stations that its author hears. Each station keeps that set from the last state of each other whose headers it has, on its disk, and relays the sets of those that it no longer hears.
B is repaired only once, for each other station, it has a state from after its own start, or a set shows that one of the two had stopped hearing the other. Otherwise B stays unheard.

| Option | Why not |
| --- | --- |
| Repair only from the states of all stations | One dead station and any later wipe would stop every robot. |
| Compare the two horizons at C | A start erases them, and C cannot tell B. Through satellites, the states of connected stations can also differ by cycles. |
| Exempt a wiped station that returns within the grace period | The test on real processes saves, kills and wipes faster than that. |
| Hold the claim back for A's receipts | C gets none. And a dead station's unsaved uploads would stop the claims. |

**A flaw of the first version,** found by reading: it took a state for later than B's start by the time that the state covers. A station whose states lag would then have ended and begun B's repair for ever. The time of signing now counts.

**Cost.** If a station dies and another loses its disk before either has seen the other's end, the claims that have stopped stay stopped, until the first returns or is revoked. A state grows by about 25 bytes, and by 22 for each silent station.

**What no design can prevent.** In run 1, A dies, B and C run on, and later B is wiped. Robots must keep passing. In run 2, the same happens, but C is cut off from B for the time that B is down in run 1.
Meanwhile A returns, saves a hazard with B and dies, and B is wiped. A and B must save, because for all they know C is dead. C and B's new disk then have the same bytes and messages in both runs, and so make the same claim.
So the limit is a station that returns and fails again without C hearing of it from anybody. The fix was meant to leave only that, but [a fleet's first seconds](first-start-looks-like-separation.md) looked the same.

## A new holder

**How it showed.** Of two stations, C is cut off. N is enrolled, and saves a hazard with A. On real processes C claimed on without the hazard, with A unheard.

**No design can prevent it.** C sees exactly what it would if A had died, and must then keep claiming. A and N see exactly what they would if C had died, and must then be able to save: N is its replacement.
The only remedy is that N signs nothing until C knows of it. We did not build that. Whatever ends the wait for a dead C, even its revocation, does not reach a C that is cut off, so the omission only begins later. Meanwhile robots would fill up and refuse captures.

**What is fixed.** A state now counts only under its author's manifest or a later one. A station that hears of a later manifest from any other therefore counts that one as unheard until it has every page, which includes each new station.

## Tests

In `tests/simulator/claims.rs` (cairn-testbed), `wiped_station_is_not_repaired_by_*` and `second_wipe_does_not_forget_*` failed before the fix. `station_that_was_cut_off_does_not_repair_*` in `tests/faults/claims.rs` (cairn) uses real processes.
Two seeded tests there add random partitions, restarts and wipes, and passed 60 seeds each with `CLAIM_SEEDS=60`.
`claim_omits_what_a_dead_station_saved_during_a_return_*` and `tests/cases/cut_off_station_omits_hazard_of_new_station.py` pin the two limits.

A test of download budgets had expected that a robot carries one of two receipts. The sets cause an earlier commit, so its restarted station now has both, and it expects two.

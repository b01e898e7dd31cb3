# A satellite refills a wiped station oldest first, whatever the number of copies

`sole_copy_at_a_station_survives_at_any_run_seed` failed at run seeds 6 and 47 of regression 329626. A model traced it. All figures are simulated.

**Cause.** Station-2 loads observation 92 onto satellite-1 as an exposed copy. The satellite meets wiped station-1 at 5,446 s, and that pass is full.
It sends its cache oldest first, so payloads that three stations had stored precede observation 92, which two had stored. Both are then wiped, and so is station-0, which gets it next.
So the rank of exposed copies applies to loading, and not to delivery.

We did not bisect. At run seed 6 of 0.4.0, station-1 got the payload one pass earlier, when only one station held it. Now a second station has it by then.

**Attempts.** Each changes `Carrier::enqueue_missing` for the cached payloads that at most two other stations have receipted. The last is kept.

| Variant | Run seeds of 329626 | Other regressions |
| --- | --- | --- |
| After any known loss they go first, the smallest first | 1 to 48 pass | 109483 loses observations on a route with room at 2 of 12 run seeds, against 0. It has three stations, so all its payloads are reordered. |
| After any known loss their capture deadline is 1.75 cycles earlier | 1 to 48 pass | 109483 has the same losses as before. At their own run seeds, 329626 breaks rule B for observation 195, and 9402327 breaks promise 4 with 25 s. |
| The same, only for a station that recovers from a loss | 6 and 47 pass; the rest were not run | 9402327 passes. 329626 still breaks rule B at its own run seed. |
| **The same, one cycle earlier** | 1 to 48 pass | All pass |

The second variant has a gain on run seeds 49 to 96, which its design did not use:

| | Before | Second variant |
| --- | --- | --- |
| Saved, and without a copy at the end | 30 | 10 |
| Runs with an avoidable loss | 1 | 0 |
| Runs that break rule B | 2 | 1 |

**Why one cycle.** A copy that is overtaken by 1.75 cycles has a quarter of a cycle left of promise 5, so the third variant should make some late. That is reasoned: observation 195 was not traced.
The sweeps can flip with any change of the core, so passing them is weak evidence. The search for a variant ended at the first that passed.

# A wiped station was taken for a new one

Found by a tester of the [fix for last copies](last-copies.md), a model: scenario 329626 kept promise 2 at its own run seed and at few others. Another model traced it. All figures are simulated.

**How it showed.** Station-0 held the last copies of several observations, and had heard of two wipes. It filled its last pass with copies that three stations held, and was then wiped too.

**Cause.** A station loads its sole copies first while another recovers. It told a recovering station from a new one by the list of revoked incarnations,
and that list is empty after a wipe, because the empty disk never knew an incarnation to revoke. So the rule never applied to a wipe. Its test passed on a record that no wiped station signs,
and the scenario passed by chance. A robot or satellite without an earlier record of the station, such as one that had been wiped itself, missed the wipe for the same reason.

**Fix.** `Incarnations::is_recovering_from_loss` reads the ancestry, which names the earlier disk. Stations, robots and satellites all use it. Once the rule applied, the traces showed three more wrong decisions:

| Decision | Change |
| --- | --- |
| A copy with one other receipt waited behind copies with two. That other station was wiped next. | It goes with the sole copies, at a quarter of their gain per byte. |
| Captures from after the loss, which their origins still held, counted as sole copies. | Only earlier captures do. |
| Passes of robots carried the oldest needed copies, which three stations held. | They take the same copies first. |

**Attempts.** Sending all sole copies before those with one receipt spent most of a pass on one payload of 11 MB. Equal gains for both lost 21 observations at 40 run seeds, against 17.
Ignoring the new receipts of a recovering station lost 152, because nearly every copy then went first.

**Tests.** `station_loads_the_copies_with_the_fewest_receipts_first_after_a_wipe`, `station_sends_a_robot_its_sole_copies_first_after_a_wipe` and
`node_that_has_no_earlier_record_of_two_wiped_stations_takes_a_copy_into_custody` use records that `IncarnationLog` has signed.
`sole_copy_at_a_station_survives_at_any_run_seed` runs the scenario.

**Result and cost.** With [the changes to robots](robots-waste-last-route.md), the scenario loses about 0.6 observations per run, where it lost 3.5. The checker finds no avoidable loss at 100 run seeds of its first 14 cycles.
The last pass is full, and the station cannot know which of the other holders will be wiped.
While a station recovers, up to 2,048 copies in each plan of a satellite's load pass older ones that are due elsewhere. A node that first hears of a wipe during the recovery treats it as recent.

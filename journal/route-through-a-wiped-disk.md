# The checker blamed a loss on a route through a wiped disk

**Found** by the fault search of 0.5.0, in seed 44007036. Simulated. Every station that held two observations was wiped or rolled back, and rule B reported "no copy left, although a route to another station had room".
The route waited on a station from 3,596 s to 12,593 s, through its wipe at 5,172 s.

**Cause.** There were three, and each fix uncovered the next. The counts are of 21 run seeds.

| Cause | Fix | Still failing |
| --- | --- | --- |
| A holder kept a destroyed copy for as long as it had room. A design review (a model) had named this one. | Its stay ends at the loss. | 10 |
| So did a relay, whose copy exists only in the route. | Its stay ends at the wipe or rollback that erases its arrival. | 10, by other routes |
| A robot that deleted its cached copy 6 s after the last station's loss "could have kept it". | After a station's loss, a copy that was deleted before any news of it could arrive gives no route. | 0 |

The third makes rule B looser, to the standard that promise 2 already had: a deletion is a fault only after a warning could have arrived. The published schedule, which stands for a run without faults, is unchanged.

**What failed.** Ending the unwarned copy's stay at its deletion was not enough: the route passed it to a satellite and back within the ten seconds before.

**Tests.** `checker_reports_no_route_from_a_wiped_copy`, no longer expected to fail; four cases of `faults_take_capacity_and_extend_the_deadline`; and `deletion_of_a_last_copy_is_a_violation_only_after_news_of_the_loss_could_arrive`.

# Planted defects show three checks that had become too loose

**Found** by a reviewer (a model) who wrote none of the changes to the checker, the search, the recall gate and the audit since 0.5.0.
Each defect was planted in the real core, behind an environment variable, and removed afterwards. The same build had 0.5.0's forms of rule B and of "still catching up", and judged each run with both.
Only the audit's figures are from real processes.

## Verdicts

| Change | Verdict |
| --- | --- |
| The invariant of claims, and the rules on when claims stop and resume | Stricter. They are new, and no earlier rule noticed any of the four defects of claims below. |
| Rule B: a stay ends at a wipe or rollback | Right. No node can keep a copy through either. |
| Rule B: a deletion before news of a loss gives no route | **Too loose, and fixed.** Any station's loss excused it, even if others kept their copies and the route was due before the loss. Only the loss of the stations' last copy does now. |
| "Still catching up" beside a dead station | **Too loose, and fixed.** It excused every wait by or for a later station, admitted or not. That station's status must now say `awaits_admission`. Seed 353, for which the excuse was written, still passes. |
| The gate's `no-backbone`: an age of claims in place of the cleared share | The floor had to go, because no true claim there is younger than an hour. **But the replacement ignored `complete_since`,** and so passed claims that cover nothing. A claim now counts only with the history that the cleared share requires. The age is still 11,414 s, against a limit of 12,000 s, from only 16 entries. |
| The gate's `degraded` and `degraded-mesh`, with `max_unheard_stations` at 2 | Accepted by reading. A death and a wipe must stop the claims at the default, which `ring_with_a_dead_station_claims_through_restarts_until_a_wipe` asserts. |
| Trials of claims spare a region's last station | Accepted by reading. Those trials are new, and an expected failure shows the bug that they avoid. |
| The audit's eleven checks without a deadline | No looser on the records below. |
| The audit without terrestrial links: claims of three cycles, and a later death | Looser, as true claims require. Accepted by reading; the short audit has neither. |

## The search and the scenarios

Without a defect, none of these seeds or scenarios failed.

| Defect | Seeds that fail | Scenarios that fail |
| --- | --- | --- |
| A later station admits itself without witnesses | 8 of 100 | 1 of the 26 in `simulator/claims.rs` |
| One station's state repairs a loss | 5 of 100: one omits a hazard, and four claim although too many are unheard | 9 of 26 |
| A revoked station is forgotten at once | **0 of the 100 that the tests run,** and 1 of the next 300 | 1 of 26 |
| A horizon includes the plan's delay | 18 of 100 | 3 of 26 |
| A warned robot or satellite never takes a last copy into custody | 2 of 60 with `combined-faults`, by each form of rule B | 8 of the 109 regression scenarios, by each form |
| Stations that have been admitted or have restarted never end catching up | 45 of 50 by 0.5.0's rule, 44 by the loosened one, and 45 now | Not run |

The other seeds are those of `--stressors claims`. The search is weak on revocations, so `revoked_station_stays_unheard_until_every_other_has_given_a_state` is the only simulation that guards that rule.

No seed separated the three forms of rule B. A written history did: a robot drops the copy that it carries to a third station, and an unrelated station is wiped 10 s earlier. 0.5.0 reported it, and the loosened rule did not.

## The short audit

| Run | Result |
| --- | --- |
| No defect | It passed, and each of the eleven checks caught its mutation. On the same record, 0.5.0's audit has the same numbers of cases and of mutated violations in all eleven. |
| Each claim reaches the present | `saved_hazards` failed in 15 of 352 answers, in both audits. |
| A wiped station counts itself as heard | **It passed,** in one run. A likely cause is that a satellite still carries the headers, so that no answer is wrong; that was not traced. |

**Tests.** `loss_that_leaves_a_copy_at_a_station_excuses_no_deletion` and `later_station_excuses_catching_up_only_while_it_awaits_admission` fail on the loosened rules.
The gate has no test of its own: with each claim's `since` raised to its `through`, the age is now infinite.

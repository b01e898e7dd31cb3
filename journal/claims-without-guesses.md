# Claims without guesses: snapshots, admission and settled revocations

It replaces the repair of wiped stations in [claim-horizons](claim-horizons.md), [wiped-holder-escapes-claim](wiped-holder-escapes-claim.md) and
[first-start-looks-like-separation](first-start-looks-like-separation.md), and all of [claims-beside-previous-release](claims-beside-previous-release.md).

## Problem

A hazard is written to two stations, and a claim reads all but one. They overlap in a single station, which therefore must not forget. Release 0.5.0 let a wiped station count as
repaired beside a dead one, if "heard sets" and clocks suggested that the two had saved nothing together. Testers, all models, broke that guess in five ways on real processes, and found three more omissions:
[the plan's delay](check-ignores-complete-delay.md), [guessed repairs](guessed-repairs.md) and [changes of membership](membership-escapes-claim.md).

## Decision

`station/horizons.rs` now has every rule, and takes plain values, so that a test can drive it. [claims.md](../docs/claims.md) states them.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When a loss is repaired | A later state of every other station. That is not enough: with three stations, B is wiped and hears C; A passes the header to C, and is wiped; B hears A. B is then "repaired" without a header that C has. | A *snapshot*: each state also names the incarnation of every other station that has a loss |
| Whether a snapshot names every incarnation | It would also cover an unnoticed rollback in the middle of a repair. But any restart would begin the repair again, which takes cycles without terrestrial links. | Only those with a loss |
| What "later" means | The echo of a state's time. A clock that resets can repeat one. | The incarnation. The echo remains only for states of 0.5.0, and must equal a time that this start has signed. |
| When a state names an incarnation | As soon as it is known. But a state covers payloads only up to its last copy into the table. | Once that copy is later than the news |
| What admits a station | States that have its manifest. Claims would then have to wait for a station that never starts, because its witnesses' states could reach it unseen. | States that name its incarnation. A witness first stores that the station has run, and every state passes that on. |
| A new station's first disk | A loss, as in a new fleet. Enrolling a replacement beside a dead station would stop every robot. | No loss, once all stations but `max_unheard_stations` name it without knowing of an earlier disk |
| The first deployment | The operator's directory cannot tell whether a bundle is in use. "Before the first plan" alone fails for a fleet without plans. | The first batch of stations, and those before a first offline plan of an unpublished fleet. Any other is admitted by the protocol. |
| A settled revocation | One manifest number. An old backup can bring a revocation with a lower one. | Station and number, by the same snapshot, or from a counted state that has it |
| What is a loss | Any recovery, as in 0.5.0. An outage of a shared object store, beside one dead station, would stop the fleet for good. | A stored flag that only a new disk, a rollback, a repair or a lossy rebuild sets |
| A station that lacks old headers after a loss | 0.5.0 counted it as heard for the whole history | Every rule has two depths |
| A state of 0.5.0 | Its `confirmed_loss`, which is the old guess | It has a loss until its recovery ends |

A rebuilt index is whole if the store knows of no damage, and the station holds as many observations as at its last commit. A disk of 0.5.0 has a loss if it is still recovering,
and its revocations are settled if it had counted a state of every other station under the same retractions.

## What failed

- **Two stations that were enrolled together beside a dead one waited for each other,** each counting the other's first disk as a loss. The search found it (seeds 13 and 115 of the stressor `claims`).
  They now pass together: whichever was admitted first on an earlier disk had its witnesses outside the group.
- **A station that knows no member took an empty snapshot for a repair.** That happens once every station of the first deployment is revoked. A snapshot with more than one loss, or none without, now needs every unrevoked station of the manifest.
- **A map of 64-bit incarnations** raised an idle link from under 40 to 41.3 bytes a second. States have packed halves, and the period of small ones is a sixth longer.
- The exploration's first counterexample was its own: it counted a header on a station that no other knew of as kept.

## What remains

An unnoticed rollback beside a silent holder. The restored station's disk and every state that the others can get are the same as after a restart beside a dead station, which must stop no robot.
Only a third witness of each receipt would tell them apart, and then two stations alone could save nothing. The documented restore now declares a loss.

## Tests

`station/horizons/exploration.rs` tries every order of savings, states, late states, restarts, wipes and one change of membership on the real module, and checks the invariant in each world.
Within three steps it also checks that the claims resume, beside any one dead station too. CI takes up to seven steps with three stations, and four with four.
One more step passed too: 5.9 million worlds of three stations, and 0.6 to 1.0 million for each set-up of four.
Six rules were removed in turn, and each gave a false claim. Three of them did so only after the exploration also began from a repair and from an admission.

These tests asserted the old rules, and were replaced:

| Test | Now |
| --- | --- |
| `ring_with_a_dead_station_claims_through_restarts_and_a_wipe`, `station_that_was_down_while_another_died_claims_after_its_wipe`, `claims_resume_after_any_restarts_and_wipes_that_follow_a_death` | The same faults. Restarts must stop nothing, a wipe must stop the claims, and a remedy must resume them. |
| The ring of six on real processes | Its wipe is a kill. A new test has the wipe, the repair, the warning and the revocation. |
| `claim_omits_what_a_dead_station_saved_during_a_return_that_only_a_wiped_one_saw`, an expected failure | It passes. |
| `cut_off_station_omits_hazard_of_new_station.py`, which pinned the omission | `new_station_signs_behind_a_cut.py`: the same steps, and the hazard is saved only after the cut |
| The two tests without terrestrial links, which allowed two cycles of delay and required claims as fresh as connected ones | No delay is allowed, and the age must show. |
| `station_is_not_repaired_without_a_lost_payload_that_only_a_silent_one_has_receipted` | It is not repaired without that station, whoever receipted the payload. |
| The two unit tests of `horizons`, and `tests/previous_release.rs` | The exploration, and nothing: 0.4.0 no longer links. |
| The gate's floor of 0.685 for the cleared share of `no-backbone` | A limit on the age of its claims. The share counts claims of at most an hour, and those were false. |
| The gate's `degraded` and `degraded-mesh` | The same floors, with `max_unheard_stations` at 2 |

## Cost

[Benchmarks](../docs/benchmarks.md#the-cost-of-true-claims) has the figures. A new fleet without terrestrial links first claims after three trips of a state, not two: at 10.6 hours against 6.4, in one simulation of six stations.

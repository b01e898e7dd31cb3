# Seven bugs in the new rules of claims

Found on real processes by a tester of [those rules](claims-without-guesses.md), a model. The exploration has one change of membership, and so reached none of them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A station whose revocation was undone behind a cut saved a hazard. 25 of 30 checks passed without it. | The others had settled its revocation, and it needed no admission. | Its record takes the readmission's number only once it is admitted anew, so no node counts its receipts before. No state from before a readmission counts. | `station_that_is_readmitted_behind_a_cut_signs_nothing_until_the_others_know_of_it` |
| Two stations admitted two others and died. After either remedy, 24 of 30 checks passed without what the new ones had saved. | A station that nobody had reported as started never counted, though every witness was revoked or excused. | It counts as unheard once more are unheard than its admission allowed for. The manifest has the number of its enrolment, to tell whether the limit has changed since. Unsettled revocations count as losses in a snapshot. | `station_that_silent_or_revoked_ones_may_have_admitted_is_unheard` |
| A rebuild lost the header of a corrupt payload, and 28 of 30 checks passed. | A lost payload without a header counted as old. | None here: such a payload is now [a stored gap](corrupt-payload-leaves-no-gap.md), and the script passes. | Those of that entry |
| Beside a dead station, a corruption and a retraction stopped all claims. | A first disk counted as recovering, so a change of the rules reopened its loss. | A first disk has nothing to recover. | `first_disk_beside_a_dead_station_stays_heard_after_a_corruption_and_a_retraction` |
| A station that was enrolled during an upgrade counted as dead for good. | A state of 0.5.0 stood for the start of every later station, and that was stored. | Such a state merely does not show that one has not run. | `state_does_not_show_that_a_later_station_has_never_run` |
| A new fleet saved nothing while one station had not run. | Its stations were added one by one, and its first plan was not signed offline. | Any first plan marks the first deployment. Admitting by a witness with a new disk would be a guess. | The tester's script |
| An upgrade beside a dead station stops the claims, if a station was revoked before its death and a period retracted after it. | The migration compares only digests. | **Open.** Accepting the dead station's last health report as evidence of its manifest did not make the tester's script pass, and was removed. | None in the project |

The last has two more forms: a station that 0.5.0 enrolled after the death, or whose index it rebuilt, is still recovering, and nothing shows that it has lost nothing. The tester saw no safe inference for those.
The changelog says to revoke the dead station first.

A second reader of these fixes, a model, found no false claim under the default limit. With a limit of 2 or more it saw two ways, by reading, in which a claim does not name a silent holder: a later station that is revoked before it is
known to have run, and a cut-off station that keeps a higher limit than that of an admission. Both are open.

## The tester's verdicts on the replaced tests

All were right. Three were less strict, and have successors now: `previous_states.rs` tests states of 0.5.0 and states under an unknown manifest, and the gate's `dead-station` keeps the default limit.
The gate does not guard the time of the first claim without terrestrial links, and no test covers the migration of revocations.
The tester confirmed that an unnoticed rollback beside a silent holder has no fix.

# A wiped station counted as repaired on guessed evidence

Found by a reviewer of the design, and shown on real processes by a tester. Both are models.

**Symptom.** Two stations saved a hazard that a third lacked. One fell silent, and the other was wiped. Checks then passed without the hazard:

| Trigger | False passes before | Now |
| --- | --- | --- |
| The wiped station starts a day behind, and its clock is corrected | 39 of 40 | 0 |
| A late state overwrites what the third station knew of a return | 29 of 30 | 0 |
| A robot docks at two stations that cannot hear each other | 21 to 23 of 30 | 0 |
| The two reconnect unseen | 24 of 30 | 0 |
| The only other holder of the headers is a full station | 7 to 9 of 135 | 0 |

**Cause.** In the first four, the station inferred from clocks and from who had heard whom that it need not wait for the silent one.
In the last, a state left out every stream of which its author held no payload, to leave out the retired ones.

**Fix.** [A repair needs a snapshot](claims-without-guesses.md), and the inference is deleted. A state leaves out only what a lookup has shown to be retired, and lists old headers without payloads too.

**Tests.** `station/horizons/exploration.rs`; `claim_awaits_what_a_dead_station_saved_during_a_return_that_only_a_wiped_one_saw`; `wipe_or_restore_beside_a_dead_station_stops_the_claims_until_its_revocation`;
`state_lists_headers_without_payloads_at_any_age_unless_their_stream_is_retired`; and the checker's rule `claim omits a saved hazard`, in every run.

**Cost.** A death and a loss together stop the claims until the operator acts.

# An enrolment or a revocation left a claim without a saved hazard

Found by a reviewer of the design, and shown on real processes by a tester. Both are models.

**Symptom.** A station that was enrolled behind a cut saved a hazard with its neighbour, and the connected majority passed 23 of 30 checks without it.
After the revocation of one of two stations behind a cut, 29 of 30 checks passed without what the other held.

**Cause.** Claims counted the stations of the local manifest. A new one signed at once, and a revoked one was forgotten at once, so each change removed the overlap of two holders with all stations but one.

**Fix.** [Admission, and settled revocations](claims-without-guesses.md).

**Tests.** In `simulator/claims.rs`: `station_that_is_enrolled_behind_a_cut_signs_nothing_until_the_others_know_of_it`, `revoked_station_stays_unheard_until_every_other_has_given_a_state`, and
`enrolments_beside_a_dead_station_stop_no_robot_whether_or_not_a_new_station_starts`. The exploration has both changes, and `tests/cases/new_station_signs_behind_a_cut.py` an enrolment on real processes.

**Cost.** Revoking one of two silent stations no longer resumes the claims. What a new station receives behind a cut stays unsaved until the cut ends. An operator's `cairn` of 0.5.0 refuses a manifest that has a later station.

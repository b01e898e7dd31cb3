# `cairn archive verify` failed after a restart, and passed damage at a station of 0.3.0

**Found by** two testers of the fix for [earlier losses](verify-passes-after-earlier-loss.md), both models, on real processes.

**How it showed.** After a restart under load, the command exited with 1 for some seconds although nothing was damaged. Against a station of 0.3.0, it exited with 0 while that station dropped an altered payload.

**Cause.** `archive.unrecovered_count` included what the station had only missed while it was down. A station of 0.3.0 sends neither that count nor `damaged_object_count`, and the client read both as 0.

**Fix.** A station records which missing payloads it has never held, and leaves those out of the count. After a new or restored disk it cannot tell, so all count.
The command also fails if `removals.quarantined` grows, as that of 0.3.0 did.

**Rejected.** Waiting in the command for the count to fall. A station that only satellites reach would take hours.

**Tests.** `unrecovered_count_omits_what_a_restarted_station_has_missed_...` in the core, and `test_verify_fails_on_damage_at_a_station_of_the_previous_release` in `tests/test_archive.py`.

**Cost.** One more set in each stored entry of missing payloads. A corrupt local payload that the scrub finds meanwhile also fails the command.

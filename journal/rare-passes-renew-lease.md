# A lease did not end for a robot with rare passes

Found by a tester of the fixes, a model, on real processes. Release 0.3.0 has it too.

**How it showed.** A robot uploaded five observations to a satellite that could not deliver, and had passes only in every fourth cycle, in which other uploads were saved.
The stations had none of the five after 39 cycles, in both runs.

**Cause.** A save that comes over three cycles after the last one counts as the end of an outage. It extended every expired lease, and since
[the fix for long outages](confirmation-is-not-progress.md) it also kept the 16 cycles from advancing, because the saved upload had waited for the same pass. For this robot, every save was such a one.

**Fix.** An upload's lease gets that extension once. This also bounds the effect of a step forward of the clock, which looks like an outage: the 16 cycles start again at most once.

The script still failed after that. The lease lapsed, but the useless satellite confirmed the upload again, and its link was still open during the other's pass. A robot sent nothing on one link that a linked satellite had.
A repeated upload, including the probe, is exempt from that rule, as it already was for a linked station.

| Option | Why not |
| --- | --- |
| No extension at all | After an outage of 36 hours, 72 leases lapsed in place of 4 (simulated). |
| Count an outage only if the robot had a link in it | A robot that hears of saves at every second pass would again have no bound. |

**Tests.** `lease_ends_for_a_robot_whose_passes_are_over_three_cycles_apart` and `linked_satellite_that_cannot_deliver_does_not_keep_an_upload_from_an_overlapping_pass` in `cairn-core/src/tests/custody/progress.rs`, and `tests/cases/rare_passes_renew_lease.py`.

**Cost.** An upload that stays unsaved through a second outage may go up once more, and a repeated one may go to each of several simultaneous satellites. For a robot with rare passes, the one extension still delays the end of a lease by up to two intervals.

# A lease does not end for a robot with rare passes (open)

Found by a tester of the fixes, a model, on real processes. Release 0.3.0 has it too.

**How it shows.** A robot uploads five observations to a satellite that cannot deliver, and has passes only in every fourth cycle, in which other uploads are saved.
The stations had none of the five after 39 cycles, in both runs.

**Cause, by reading.** A save that comes over three cycles after the last one counts as the end of an outage. It extends every expired lease, and since
[the fix for long outages](confirmation-is-not-progress.md) it also keeps the 16 cycles from advancing, because the saved upload has waited for the same pass.

**Not fixed.** No fix has been tried, and there is no test yet. The time in which the robot had no link is no evidence of an outage of the stations, and should not count as one.

# A satellite that restarted often kept an upload that it could not deliver

Found by a tester of the [fix for confirmations](confirmation-is-not-progress.md), a model, on real processes. 0.3.0 has it too.

**How it showed.** A satellite with a dead downlink restarted once a cycle. After 21 cycles the stations had none of the five observations that it had taken,
and 21 of 22 later ones, through another satellite. A satellite that met only a full station did the same.

**Cause.** A restart voids the satellite's leases. The robot offered the observations again, the satellite confirmed them, and that began a new lease. None lasted long enough to expire.

**Fix.** The robot stores which observations each holder's restart has voided. After a second one, that holder's leases keep them from no other carrier.

**Test.** `satellite_that_restarts_in_every_cycle_does_not_keep_an_upload_from_another`.

**Cost.** A working satellite that restarts twice before it delivers causes one duplicate upload.

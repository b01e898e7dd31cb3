# `cairn archive verify` passed after every pack was deleted

Found by the object storage tester, a model, on real processes.

**How it showed.** All packs were deleted, and a client read one payload. Five seconds later the command printed "Every archived payload is intact.", while all ten payloads got status 404. A second run after a failed one passed likewise.

**Cause.** The command looked only for [damage that its own checks found](verify-passes-damage.md). The read had already caused a check, which removed the packs from the index.

**Fix.** The status has `archive.unrecovered_count`, the persistent set of what the station has lost, refused or missed, and the command exits with 1 while that is above 0.
Two figures that the status already had do not serve: `missing_count` includes replication lag, so it is seldom 0, and `catching_up` ends after a cycle if no station has the payloads, which is the worst case.

**Cost.** The command also fails for as long as an observation stays lost. Its message says that the remaining packs are intact.

**Tests.** `test_verify_fails_while_payloads_that_a_read_found_lost_are_missing` in `tests/test_archive.py`, and `unrecovered_count_includes_an_expired_loss_and_no_replication_lag` in the core.

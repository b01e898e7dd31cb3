# An archive's outage outlasted its cause by up to 10 s

Found by the [ninth audit](audit.md#ninth-audit), which failed in 154 cases with `--object-storage --seed 5102`. Release 0.4.0 has the same fault.

**Cause.** After a failed connection, reads failed without a request until the next attempt, whose backoff reached 10 s.

**Fix.** Such a read now makes the worker attempt at once, and waits up to 0.8 s for the result. Reads share attempts, and none waits if the last attempt took longer, so a silent server still fails them at once.
The backoff ends at 2 s, for the receipts. The same seed then passed all 26 checks on real processes, in one run.

| Option | Why not |
| --- | --- |
| Only a shorter backoff | Any delay gives a client status 503 from a working archive. |
| The read checks the location itself | Built first. It sends a request per read, any of which can hang, and an existing test forbids that. |

**Cost.** During an outage that fails quickly, a read takes up to 0.2 s to fail, and the location gets up to five attempts a second while clients ask.

**Test.** `a_read_succeeds_as_soon_as_the_location_returns` in `cairn-archive`.

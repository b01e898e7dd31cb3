# One file or mount stopped all ingest

**Found by** testers (models). A failed mount or a name of 253 bytes ended a watch. A damaged LAZ file made the decoder abort it at each start. Status 409 for one raster
blocked all later hazards. One undecodable fix blocked its recording, even with a sidecar.

**Cause.** Only the errors that had been thought of belonged to a file. All others ended the pass or the process, and the next had the same order.

**Fix.** Every error belongs to its path, except those of the token and the connection, and failed files go last. An undecodable fix is an invalid one. For crashes:

| Option | Outcome |
| --- | --- |
| Validate the chunk table | Covers one decoder's one fault |
| A process for each file | A fork and a new connection for each photo. Not tried. |
| Record each attempt in the ledger | The watch still ends, and a power loss looks like a crash |
| **One child, which writes its current task to shared memory** | Chosen. The parent starts another that skips this task for 10 minutes. It also ends a child that stalls on a hung mount. |

**Cost.** A second, idle process. A hung mount stalls the others for 20 s every 10 minutes.

**Tests.** `test_a_crash_a_hung_mount_and_a_refusal_cost_only_their_files`, `test_an_undecodable_fix_is_invalid`.

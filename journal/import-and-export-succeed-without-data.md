# Import and export succeeded without the data

Found by the storage, clients and operator testers, all models, on 0.3.0. In each case the exit status was 0, on which an operator discards the source.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "Imported 0" of 10 from a bundle | Its unused `data` was preferred to the configured directory. | Both are read. An absent or unused disk is reported. |
| "Already held 10", and then 404 or 503 | Only the station's index was asked. | The import downloads what is listed, and the station verifies its copy before it discards imported bytes. |
| 9 of 10, with a damaged head and no index, or with the record in `quarantine/` | The scan skipped what it could not parse or read. | Unreadable sectors, bytes in no record, the quarantine and the index's losses are reported. |
| An empty export, payload files or `get -o` file after a power loss | No sync | Files and directories are synced before the command reports. |

An import also refused observations whose source only the archive's manifest listed, because it sent both at once. It waits for the manifest.

**Tests.** `cairn/tests/storage/import.rs` and `export.rs`.

**Cost.** A repeated import reads every payload on both sides. An export syncs each payload file. Without an index, the remains of an unfinished put give exit status 1.

# A zeroed segment went unreported when the index was lost too

**Found by** a developer by reading, for the import, and a tester of the fix for missing segments on real processes. Both are models.

**How it showed.** A robot with 6 unsaved observations lost its index, and its segment was zeroed. `cairn import` exited with 0 after importing none, and the robot's start counted no loss.

**Cause.** Zeros are also what free space holds, and a truncated file looks like one that was never longer. Only the index knew that there had been records.

**Fix.** Each commit writes the footprint of the whole local records to `generation`, before it frees any. An import without an index, and a rebuild, report it if they find less.
Allocated zeros cannot serve as the sign: a copy that is not sparse has them too.

**Test.** `absent_files::records_that_are_zeroed_or_cut_off_...` in cairn-store, and `deleted_records_are_not_reported_...` against false alarms.

**Cost.** `generation` has 32 bytes, and each commit sums the partial payloads. The rebuild cannot name the records, and counts them as one.
A directory that this release has never opened has no such bound, so [its import fails](import-trusts-outdated-index.md).

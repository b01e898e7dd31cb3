# Restoring a missing segment overwrote later puts

**Found by** a tester, a model, whose fuzzer hit it in 9 of 337 histories.

**How it showed.** The last segment file was missing, and either the index's log was lost with it, or the index was lost after one start. New puts recreated the file, and the manual's restore overwrote all five of them.
An import of such a directory could also exit with 0.

**Cause.** A rebuild reserved missing files only if the old index was unreadable, and not if it lacked commits. And each start lowered the number of segments in `generation` to that of the present files.

**Fix.** Every rebuild from an incomplete salvage reserves each missing file, and writes `quarantine/records-missing`. The number never falls.

**Test.** `absent_files::no_put_recreates_a_missing_last_segment_after_the_loss_of_the_log_or_a_later_loss_of_the_index` in cairn-store.

**Cost.** A segment that is gone for good is reported again at each later loss of the index.

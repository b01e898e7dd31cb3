# An import trusted an outdated index over zeroed segments

**Found by** a tester of the fix for [zeroed segments](zeroed-segment-without-index.md), a model, on real processes.

**How it showed.** The import of a killed robot's directory without `index.sqlite-wal`, and with a zeroed or truncated segment, exited with 0 and 0 or 1 of 6 observations; 0.3.0 does too.
So did one after the robot had rebuilt a lost index, and one of a directory of 0.3.0 without its index.

**Cause.** Any index file counted as the list of all records. A rebuild overwrote the total size in `generation`, which was the only evidence of the loss. An absent total counted as 0.
In a rebuild, the footprint of a partial payload could also make up for lost records.

**Fix.** An import trusts an index only if it has the generation of that file, and no rebuild is unfinished. Otherwise it compares the total, and fails if there is none.
A rebuild that cannot name what it lacks, or has no total, writes `quarantine/records-missing`, which the status and the import report until the operator deletes it.

**Rejected.** Comparing the total beside a current index too. That index names what is missing, and another source or the station may have it.

**Tests.** The last three of `absent_files.rs` in cairn-store, and `import_fails_for_a_zeroed_segment_of_the_previous_release_whose_index_is_lost`.

**Cost.** The import of an intact directory of 0.3.0 or earlier exits with 1 if its index is lost, and a start of it warns.
[A put syncs `generation`](power-loss-hides-puts-from-import.md), so that the total includes it after a power loss.

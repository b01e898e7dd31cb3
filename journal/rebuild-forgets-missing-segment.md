# An index rebuild forgot a missing segment file

**Found by** a tester of the fix for read errors, a model, on real processes.

**How it showed.** A robot or station lacked a segment file, and the operator ran `cairn repair --rebuild-index`. New records then went
into a new file of the same name. Restoring the old file, as the manual allows at any time, overwrote five acknowledged puts.

**Cause.** Only the index says that a missing file held custody. A rebuild carried those addresses over only for a robot, and only if no
start had yet removed their rows.

**Fix.** The salvage keeps every recorded range and every row in custody that reaches into a missing or short file, for all roles.
[A file that is lost with the index](lost-index-hides-missing-segment.md) needed another fix.

**Test.** `read_errors::a_rebuild_writes_no_record_where_a_missing_segment_was` in cairn-store.

**Cost.** A rebuild reads the length of each segment file once more.

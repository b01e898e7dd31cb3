# A stop forgot a failed mark of custody

**Found by** a tester of the fix for read errors, a model, by reading. A test of the store reproduced it.

**How it showed.** A cached copy entered custody while the segments took no writes, and the node stopped before they did. When it later lost its index, the copy was cache again.

**Cause.** The list of marks to repeat was only in memory.

**Fix.** The commit that changes the class also stores that list, and a start repeats the marks first.

**Test.** `power_losses::a_custody_mark_that_failed_until_a_stop_is_written_after_the_next_start` in cairn-store.

**Cost.** None. If the index is lost before any write of the mark has succeeded, nothing on the disk can tell the class.

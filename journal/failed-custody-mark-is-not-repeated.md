# A failed mark of custody was never repeated

**Found by** a tester of the fix for the custody mark, a model, on real processes.

**How it showed.** A robot took the fleet's last copy into custody, and the one-byte write that marks the record gave `EIO`. Much later the
index was lost. The rebuild took the record for cache, and the robot evicted it.

**Cause.** The failure was only logged. A rebuild takes the custody from the old index, but only if that is readable.

**Fix.** The store's thread repeats a mark that it could not write or sync with every group, and every 2 s when idle. A stop before a repeat
succeeds still leaves the custody only in the index.

**Test.** `power_losses::a_custody_mark_that_failed_is_written_by_the_next_group` in cairn-store.

**Cost.** None without a disk error.

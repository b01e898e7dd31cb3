# One wrong read freed an intact copy when the quarantine was full

**Found by** a tester of the fix for read errors, a model, by reading. A test of the store reproduced it.

**How it showed.** One read returned a wrong byte without an error. The station had no room in its quarantine, and freed the record, which was intact.

**Cause.** One failed verification counted as proof that the disk has wrong bytes.

**Fix.** The store drops the record from the page cache and verifies it again. Unless that also finds wrong bytes, the record stays, as after `EIO`, and returns with the next retry.

**Test.** `absent_files::one_wrong_read_frees_no_copy_when_the_quarantine_is_full` in cairn-store.

**Cost.** A corrupt record is read twice.

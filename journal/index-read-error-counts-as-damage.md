# A read error during a statement discarded the control records

**Found by** a tester of the fix for read errors, a model, who failed each system call of a rebuilding start in turn.

**How it showed.** An index was marked for a rebuild. During the next start its reads gave `EIO` for a moment, from after the schema had been
read. The start succeeded without the robot's intents, although no byte was damaged. It should have failed, and tried again.

**Cause.** SQLite turns `SQLITE_IOERR_CORRUPTFS`, its code for `EIO`, into `SQLITE_CORRUPT` when a statement meets it. Only errors while
opening the index kept their code, and the earlier test made only those.

**Fix.** The store's VFS returns another code for a media error, which SQLite passes on. An index of release 0.1.0 is read without that VFS
until its conversion.

**Test.** `index::vfs::tests::a_media_error_during_a_statement_is_not_taken_for_damage` in cairn-store.

**Cost.** A lasting bad sector under the control records stops starts for 5 minutes, as the manual says.

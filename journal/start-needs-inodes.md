# A start needed free inodes

**How it showed.** Another program had used up the inodes of a robot's file system, with 176 MB free. After SIGTERM, 0 of 3 starts succeeded: "unable to open database file". After SIGKILL, the node started.

**Cause.** SQLite deletes `-wal` and `-shm` at a clean close, and the other program took their inodes. The reserve holds only blocks.

**Fix.** The index's writer sets `SQLITE_FCNTL_PERSIST_WAL`, so closing empties the log and keeps both files. Then 3 of 3 starts succeed. Spare files were rejected, because another program can take an inode between their deletion and SQLite's open.

**Limits.** A first start, a start after an earlier release's clean stop, and a new manifest, plan or segment still need inodes. The status does not warn of their lack.

**Test.** `tests/cases/start_needs_free_inodes.py`.

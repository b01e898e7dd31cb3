# A file that was falsely reported as absent was overwritten

**Found by** a tester of the fix for read errors, a model, by failing each system call of a rebuild with `ENOENT` on real processes.

**How it showed.** After one such result of `statx` or `getdents64` for a segment, the next put overwrote acknowledged records. After one for the index,
the rebuild deleted the control records.

**Cause.** Each lookup decided alone whether a file exists, and glibc's `readdir` takes `ENOENT` for the end of the directory. A write then
opened the "new" file with `O_CREAT`, which also opens an old one.

**Fix.** A recovery lists the segments once, and fails if a lookup contradicts that list. The index, `rebuild` and `owner.json` are absent only if the listing
agrees. A segment that the list lacked is created with `O_EXCL`; if it exists, the write fails and the node restarts to rebuild its index. That also
protects a file that is restored while the node runs.

**Test.** `absent_files.rs` in cairn-store. A wrong listing is tested only by the file that appears after the start, because the fault injector cannot produce one.

**Cost.** A segment or index that is a dangling symbolic link prevents the start, with its name.

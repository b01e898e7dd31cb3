# A mapping of the index's log lost an acknowledged intent

**Found by** a developer, a model, by reading ([the page cache](page-cache-evidence.md)), and shown on real processes by a tester, a model.

**How it showed.** On Btrfs, a sync failed and the station was killed. Another program had the log mapped during the next start. An intent that was acknowledged afterwards was gone after a reboot, in 4 of 4 runs.

**Cause.** The start dropped the log's cached pages, and assumed that this had worked. Linux keeps a mapped page, so SQLite recovered a commit that the disk lacked, and later commits depended on it.

**Fix.** After the drop, `mincore` says which pages remain. Those are written again and synced, and the start fails if that does.

| Option | Why not |
| --- | --- |
| Write the whole log again | Up to 96 MiB, which a full disk with snapshots refuses. One wrong read would also become permanent. |
| Compare with a direct read | Some file systems ignore `O_DIRECT`. |
| A checkpoint before the first commit | It may need space for the database to grow. |

**Test.** `page_cache::tests::a_reload_writes_the_pages_that_a_mapping_keeps_in_the_cache` in cairn-store. The tester's script on Btrfs passes. XFS and older kernels were not run.

**Cost.** Three system calls per start. On tmpfs, the log is copied once in memory.

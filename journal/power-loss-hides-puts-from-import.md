# After a power loss, an import missed the last puts and exited with 0

**Found by** a developer, a model, by reading. A tester of the fix, a model, showed it on real processes.

**How it showed.** A robot on ext4 lost power after 6 acknowledged puts. Its index, or only the log, was then deleted, and its last 2 records were zeroed.
The import took 4 observations and exited with 0. 0.3.0 does too.

**Cause.** Without the index, only the total in `generation` shows that [zeros were records](import-trusts-outdated-index.md), and only its counter shows that the log is lost. A put wrote that file without a sync.

**Fix.** A group that adds a sole copy syncs the file before it is acknowledged.

**Rejected.** Failing every import without an index. That would not notice a lost log, and would fail for intact directories.

**Test.** `absent_files::the_last_put_before_a_power_loss_is_reported_if_it_is_zeroed_and_the_index_or_its_log_is_lost` in cairn-store.

**Cost.** A third sync for each group of puts. The median of 500 puts of 50 KB rose from 10.5 to 12.1 ms, with development builds that alternated on an overloaded machine.

# The original of a moved directory hid puts beneath the mount

**Found by** a tester (a model), on real processes, as a gap in [the fix that added `disk.json`](lost-directory-looks-new.md).

**How it showed.** A robot's `data/` was copied to a new disk, which was mounted over the original. One start lacked the mount, and took five puts. After the next, the robot had 7 of 12, and neither start warned.

**Cause.** `disk.json` named a store by its nonce, which a copy shares.

**Fix.** Each start counts itself in the directory's `starts.json`, and then in `disk.json`. A directory whose count is lower has missed a start: the node warns, and a station has a loss.
That loss is now committed to the index. It had been only in memory, where a crash or a second opening during one start would have dropped it.

A random id per start was rejected, because a restored or read-only bundle has an older id, which only a list of all ids could tell from a foreign one.
The index's epochs are such a list, but a rebuild loses it. Refusing the older copy was rejected too: it looks like a restored backup, which must start.

**Test.** `absent_files::each_copy_of_a_store_warns_once_if_the_previous_start_used_the_other` and `a_station_that_returns_to_an_earlier_disk_learns_of_its_loss_once` in cairn-store.

**Cost and limits.** Two small synced files per start. A restored backup, or a damaged `starts.json`, gets the warning too. A snapshot of a running node is unnoticed if no start followed it, as is one that includes the bundle.

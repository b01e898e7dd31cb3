# A full robot could not migrate its index

**Found by** CI, for the estimate; the journal of [pack verification](pack-verification.md#migrations) had the rest.

**How it showed.** A robot of 0.1.0 on a full disk refused to start, although it had cache to evict.

**Cause.** The estimate of the needed space counted the new tables once, and the schema had outgrown it. A new page takes room in both the log and the index.

**Fix.** The estimate counts them twice. A more generous one failed: a node evicts only if its cache covers the whole estimate.

**Test.** `full_disk::a_killed_robot_starts_on_a_full_disk_again_and_again` in cairn.

A robot that has nothing to evict [migrates without a log](full-robot-of-first-release-cannot-upgrade.md).

# A full robot could not migrate its index

**Found by** CI, for the estimate; the journal of [pack verification](pack-verification.md#migrations) had the rest.

**How it showed.** A robot of 0.1.0 on a full disk refused to start, although it had cache to evict.

**Cause.** The estimate of the needed space counted the new tables once, and the schema had outgrown it. A new page takes room in both the log and the index.

**Fix.** The estimate counts them twice. A more generous one failed: a node evicts only if its cache covers the whole estimate.

**Test.** `full_disk::a_killed_robot_starts_on_a_full_disk_again_and_again` in cairn.

**Still open.** A robot of 0.1.0 that is full of unsaved observations has nothing to evict, and the migration rewrites every row. A rebuild needs less room, because it first deletes the index.
It is no safe fallback for that reason: where it also ran out of room, neither release could start. `full_disk::a_full_robot_of_the_first_release_starts_...` is expected to fail.

# A full robot of 0.1.0 did not upgrade by itself

**Found by** a developer, a model, [while making migrations atomic](pack-verification.md#migrations).

**How it showed.** With 7,742 unsaved observations on a full 400 MiB, the start needed up to 9.2 MB and had 2.6 MB. It failed, and 0.1.0 still ran.

**Cause.** The migration rewrites every row in one transaction, whose pages all go to the log first, and unsaved data cannot be evicted.

**Rejected.** A rebuild as the fallback. It first deletes the index, and its size is unknown until it ends, so neither release might start.

**Fix.** If the log does not fit, the transaction stays in memory. Its size is then known before anything is written. If that fits, the node writes a rebuild's salvage, and overwrites the index in place.
A crash meanwhile leads to a rebuild, for which the check of the space has a margin. The first version counted the pages of a dropped table, and still failed on a real robot of 0.1.0.

**Test.** `full_disk::a_full_robot_of_the_first_release_starts_with_room_for_a_rebuild_of_its_index` in cairn. On real processes, robots that 0.1.0 had filled on a 200 MB ext4, with payloads of 25, 14 and 11 KB,
started with 2.6 MB free, also after kills during the overwrite.

**Cost.** Memory of two to three times the index's size, by estimate, so it is tried only up to 256 MiB. After a crash during the overwrite, the status warns of missing records although none is.

**Still open.** It needs 128 bytes per payload and about 0.25 MB. With less, the start fails as before. `..._starts_without_room_for_a_salvage` is expected to fail.

# A node could not start on a full Btrfs, or rebuild its index on a full disk

Found by the storage tester, a model, on 0.3.0.

**Btrfs.** On a full file system, the first read ended the node with SIGBUS, and three restarts failed. Btrfs needs a new block for every overwrite, also of SQLite's mapped
shared memory, while the store relies on overwriting its log. A start marks the data directory `FS_NOCOW_FL`, which its new files inherit. `segments/` exists before that, and keeps its checksums.
The log and the shared memory are created again after each clean stop; the index of an existing directory stays copy-on-write until a rebuild. A snapshot makes each block copy once more, and was not tested.

**Rebuild.** With a damaged index, the old one was deleted and three starts failed. The new index needs the space of the old one, and the log of 1,024 adoptions did not fit beside it. On a nearly full
disk, the rebuild commits 16 records at a time, and empties the log after each batch. It also drops the salvaged range of each record that it adopts.

**Tests.** `a_robot_reads_commits_and_starts_on_a_full_btrfs`, which needs `mkfs.btrfs`, and `a_robot_rebuilds_its_index_on_a_full_disk`. Both need root.

**Cost and limit.** A rebuild on a full disk syncs 64 times as often. The file `rebuild` takes about 35 bytes for each unsaved observation, and must still fit in `ballast`.

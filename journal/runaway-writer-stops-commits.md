# After a runaway writer, a robot with cache committed nothing and did not start

Found by the upgrade tester, a model, on real processes. 0.3.0 has it too.

**How it showed.** Another program took every free block for 3 s. A robot with 20 MB of cache then answered intents with 503, and did not start again, in 4 of 4 runs.
`cairn node --check` passed on such a directory of 0.3.0, and neither release started.

**Cause.** A commit on a full disk releases `ballast`, and the other program took that. An eviction freed its blocks only after its own commit.
A start evicted only inside a migration, after a checkpoint that needs space.

**Fix.** If a commit still has no room, the store first frees the records that it deletes, provided that the committed index has them as cache. The capacity falls by what is freed,
so the node evicts more if that space is taken too. A start that fails for lack of space frees cache in the same way, and reads the index without shared memory for that.
The marker `cache-freed` [precedes the first hole](killed-upgrade-lists-evicted-payloads.md).

**Tests.** `early_eviction.rs` in cairn-store, and `full_disk::a_start_evicts_cache_on_a_disk_without_any_free_block` in cairn.

**Cost.** A writer that goes on takes the whole cache. The next start reads every record's head.

**Still open.** A station, or a node whose cache is used up, has nothing to free. Reserving the blocks inside the index's own files was considered and not built:
SQLite truncates both files, and deletes the log at a clean stop. `full_disk::a_station_starts_on_a_full_disk_after_...` is expected to fail.

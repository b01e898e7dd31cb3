# The page cache is no evidence of what the disk holds

**Problem.** A model tested 0.4.0 on loop devices. After a failed `fsync` and a restart, 3 of 10 acknowledged puts were gone. One wrong read destroyed an intact sole copy,
because its "second read" came from the cache. A pack with a wrong byte on the disk passed its verification. Errors that a preloaded library injects show none of this: the kernel still writes the pages.

## What the kernel does

Linux 7.3, on a loop device whose backing file had no space left, and then had space again. XFS and older kernels were not run.

| After a failed `fdatasync` | ext4 | Btrfs |
| --- | --- | --- |
| A buffered read returns the new bytes | yes | yes |
| The next sync succeeds, and the bytes are gone after a remount | yes | yes |
| An `O_DIRECT` read returns the new bytes | no: `EIO` | no |
| Writing them again and syncing makes them durable | yes | yes |

`POSIX_FADV_DONTNEED` keeps a mapped page, and a folio that its range covers in part. So dropping pages is not enough, and `O_DIRECT` is not available everywhere. `read_from_disk` does both.

## Each path

| Path | Before | Now |
| --- | --- | --- |
| Adoption at a start, a rebuild or a repair | Verified in the cache | Read from the disk, in two passes, so that one wrong read hides no record |
| A head that fails at a start; the retry of a retained record; taking a record out of the quarantine; freeing a shared block | Cache | Disk |
| A download or a pack's assembly that finds a wrong chunk | The copy was removed, at least for 10 s | The read is repeated from the disk, and succeeds |
| The confirmation of damage, and the copy to the quarantine | Cache, with large folios | Disk |
| The scrub, `repair --check`, a repeated put | The cache hid damage | Disk |
| Packs, their indexes and manifests in a directory | Cache; a name from a killed upload could be unsynced | The file and its directories are synced, and read from the disk |
| The index's log and database after a failed sync | See below | The writes are repeated |
| The log at a start after a kill | SQLite recovered a failed commit from the cache | Reloaded from the disk |
| `store.json`, `archive.json` and copied files after a failed sync | The next start saw the right bytes, and wrote nothing | Their pages are dropped |
| An import's check of what the station already holds; a restored station's check of its earlier losses | Cache. An import exited with 0, and a reboot then gave 404, for a local and a packed copy | Disk. The import's download has `Cache-Control: no-cache`, which adds no request |
| The copy of a pack from 0.4.0's `pack-links/` | A wrong read was copied into the archive, and the link removed | A read with the wrong hash is repeated from the disk |
| Partial transfers | A failed sync already refused the range, and a start adopts partials through the same reads | Unchanged |

**The index was a new find.** A station commits receptions without a sync. A failed sync drops those frames, SQLite repeats only its own transaction, and after a reboot the gap ends the log.
An intent that was acknowledged after the failure was lost, in a running process and after a kill (`failed_sync_drops_index_log`). By SQLite's source, a partial checkpoint has the same flaw: it advances
`nBackfill` without a sync. So the VFS keeps the offset and hash of each unsynced write, and after a failure writes them again from the cache. If a hash differs, the node restarts once the disk works.

Rejected: restarting at every failed sync, as PostgreSQL does, would stop reads for as long as the disk fails. Keeping the bytes would take up to 64 MiB. A forced checkpoint waits for readers, and leaves the partial checkpoint open.

## Wrong guesses

- We expected ext4 to leave failed blocks as unwritten extents that a rewrite does not convert. This kernel returns them to delayed allocation, and the rewrite works. A failed sync of a segment still drops its pages, for other kernels.
- We expected such blocks to read as zeros. Once their pages are dropped they give `EIO`, so our first version did not start ("the disk cannot read the index"), and our second reported the failed puts as lost sole copies.
  `FIEMAP` marks them as delayed, and they now count as holes.
- Dropping whole files at every start is simpler, but empties a station's cache, and a mapping defeats it.

## Cost

Real processes of the dev profile, alternated on a busy machine; medians in ms, with ranges. Puts and starts ran on ext4 on a loop device, 15 times. The others ran 5 times on a virtual disk, with 1,560 records of 101 MB.

| | 0.4.0 | Now |
| --- | --- | --- |
| 10 puts of 1 MB | 73 (56 to 93) | 77 (63 to 101) |
| 100 puts of 1 kB | 161 (137 to 301) | 164 (133 to 292) |
| A start after small puts | 25 (15 to 37) | 31 (21 to 63) |
| A start after a kill | 23 (15 to 66) | 28 (21 to 58) |
| `repair --check` | 70 (60 to 79) | 153 (127 to 186) |
| `repair --rebuild-index` | 297 (216 to 415) | 530 (459 to 731) |

A second run of 30 starts gave 29 and 32 ms, and 28 and 30 ms without the zeros that follow small puts. The check and the rebuild of 0.4.0 read a warm cache.
A start after a kill reads the log from the disk, which is up to 96 MiB on a station. A pack in a directory is now read from its disk after its upload and before its release. Packing and freeing 200 MB took 1.68 to 1.72 s, against 0.93 to 1.30 s
for the release build of 0.4.0, in three alternated runs. A repeated import of them took 0.50 to 0.55 s, against 0.31 to 0.54 s.

**Independent test.** A second model ran robots and stations on ext4 through 49 random sequences of puts, imports, intents, failing writes, evictions from the cache, kills and stops,
and 24 aimed at failed checkpoints. No acknowledged write was gone after a remount, and no index was rebuilt. Five of them had the restart after a lost write.
Three more sequences did not finish: one for its set-up, and two for [another bug](restart-discards-sigterm.md).
Seven sequences on Btrfs lost nothing either. Two of them rebuilt the index after a page had failed its checksum, and kept every intent. An archive on ramfs also works.

A mapping of the index's log by another program defeated its reload, [until a later fix](mapped-log-loses-intent.md).

**Tests.** `failed_sync_leaves_unwritten_pages`, `failed_sync_drops_index_log`, `wrong_read_stays_cached`, `import_trusts_page_cache` and `cache_hides_damaged_disk` in `tests/cases` all fail on 0.4.0. The last also passes on Btrfs and with `data=journal`.
`wrong_read_enters_linked_pack` covers the links, and `read_error_frees_unindexed_put` a read error at each step of an adoption.

# An upgrade that was killed in its first sync never started again

**Found by** the upgrade tester, a model, on real processes.

**How it showed.** A kill left `index.sqlite-wal` with only its 32-byte header, in a directory of 0.3.0. Every start, `repair`, `node --check` and `import` then failed with "locking protocol" after 10 s.

**Cause.** Those first read the index without writing to its shared memory. SQLite's recovery ignores a header without frames, or with a wrong magic number or page size. Such a reader then compares
the salt that it never loaded with the file's, takes the difference for a concurrent writer, and retries until it gives up.

**Fix.** The reader leaves such a log out, since it holds no commit.

**First attempt.** Reading the log without shared memory worked, but SQLite then deleted it on closing, although the connection was read-only. The import of a directory without `index.sqlite-shm` could already do that. The reader disables the checkpoint on closing.

**Test.** `index_views.rs` in cairn-store.

**Cost.** None.

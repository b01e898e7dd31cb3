# A power loss soon after an installation or a restore emptied the node's files

Found by the core tester, a model, in a fleet of real processes under load: a station lost power 47 s after its restore from a backup, and never started again.

**Symptom.** A robot was installed with `cp`, as the manual says, acknowledged a put, and lost power. `node.toml`, its key, its certificates and both copies of `store.json`
were then empty, so it did not start. After a restore, the index and `store.json` were empty. A station could likewise sign for restored payloads that were only in the page cache.

**Cause.** A node synced what it wrote itself, and took the files that it found at its start for durable.

**Fix.** Each start syncs the files of the bundle, of the data directory and of `segments/`. One `syncfs` at every start would be simpler, but waits for all other programs' writes,
so only a directory of over 64 files takes it. Files elsewhere, such as an API certificate, are not synced.
The first form skipped symbolic links, so a linked `node.key` was still emptied. A tester of the fix, a model, showed that; links to a bundle's files are followed too.

**Cost.** About 20 more syncs per start.

**Test.** `tests/cases/copied_directory_is_not_synced.py`, on ext4 that drops its unsynced writes.

# A file was skipped or stored in part, with status 0

**Found by** testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `hole.png` with `hole.json`, and a linked directory, were skipped without a word | Discovery had its own list of sidecar names, and reported nothing | One function finds auxiliary files. Each visible file is stored, auxiliary, skipped by name, or an error. |
| Of four watches with one ledger, one stored its files again after a new disk | The ledger's revision was in one process's memory | It is in the database. |
| A split cloud lost its waveforms, and a split TIFF its second page | Parts had only what the library parses | Such a file, and a cloud with bytes in no record, is not split. |
| On a share whose clock was behind, ingest and `cairn put` stored a growing file | `ctime` was subtracted from the local clock | It counts only on a list of local file systems. |

Making every skipped file an error was rejected: each rosbag2 directory has a `metadata.yaml`, so scripts that work would fail. Never trusting `ctime` would add the settling time to every put.
The cache of hashes is no longer used on FAT, where two cards' files can have one version; that is by reading, because the test machine has no FAT.

**Cost.** Off local disks, each `cairn put` waits 2 s, and each `cairn-ingest` its settling time.

**Tests.** `tests/test_ingest_faults.py`, the splits of `tests/test_ingest_statements.py`, and `payload_file::tests`.

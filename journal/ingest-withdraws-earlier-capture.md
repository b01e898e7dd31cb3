# Ingest withdrew an earlier capture of the same name

**Found by** a tester (a model), on real processes. With status 0, right observations were superseded when a name was reused: before the new sidecar arrived, with one `--captured-at` for adjacent rasters, or by a camera that repeated its GPS time. 0.5.0 kept them.

**Cause.** A path and the chosen time identified a capture, wherever that time came from.

**Fix.** [Only the file's own times identify it](ingest-capture-identity.md), and the rest is refused. Correcting the content of an undated file now takes a sidecar. On the upgrade without a ledger, a tile in the disc of another source of that name is left to it.

**Tests.** `tests/test_ingest_corrections.py`, and `AmbiguousSequence` in `tests/test_ingest_sequences.py`. The first seeded test had no file without a time.

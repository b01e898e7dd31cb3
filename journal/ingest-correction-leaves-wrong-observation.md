# A correction left the wrong observation current

**Found by** testers (models). With status 0, wrong tiles stayed current, or the file had none, after: an undone correction, an index rebuild, a correction of a copied file,
an edited world file, a repeated copy of a preallocated file, and a corrected option. In five of them, steep ground stayed passable.

**Cause.** The ledger was taken for the truth. A correction superseded only the ledger's rows with the same content and path and another sidecar, and status 410 deleted those rows.
A put without `supersedes` got the id of its superseded twin.

**Fix.** [Each file is reconciled with the node](ingest-reconciliation.md).

**Tests.** `tests/test_ingest_sequences.py` draws edits, copies, kills and losses, and compares each state with a first ingest on a second robot. `tests/test_ingest_faults.py` has the options and the ledger of 0.5.0.

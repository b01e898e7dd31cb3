# Ingest applied options and gaps that were meant for other files

**Found by** a tester (a model), on real processes. A stored file moved, or a slope of 35 degrees fell from cost 100 to 5, with status 0: after a GIS wrote statistics, after the advised sidecar, after a lost ledger, or after a move that left the `.prj` file behind.

**Cause.** Options were compared only with the result of the present settings, so any edit skipped the check. Only the JSON sidecar was guarded against loss.

**Fix.** Before any put, each gap is compared with that of the content's last put, and the message names all that differ. Headers have a hash of each option and a letter for each type of auxiliary file, so both checks outlast the ledger. One hash of all gaps would not do, because a sidecar closes some. A lost auxiliary file is refused only if an observation would be superseded, so statistics may come and go. The widened seeded test found two gaps in this fix: a copy that a new ledger did not know yet escaped the comparison, and a file whose copy kept its observations escaped the guard. For a file of 0.5.0, an option that may have changed its time or position is refused; its unit is recorded nowhere, which an expected failure shows.

**Tests.** `tests/test_ingest_corrections.py`, and `AmbiguousSequence` in `tests/test_ingest_sequences.py`.

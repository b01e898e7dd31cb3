# An import failed for a record that its source had replaced

Found by a tester of the fixes for missing segments, a model, on real processes. Release 0.3.0 does not have it.

**How it showed.** A station's segment file was truncated inside a record, and the station fetched the lost payloads again. `cairn repair --check` passed, but each import of that directory exited with 1, and called the payload damaged.

**Cause.** The remainder of a truncated record stays in its file, in case the file is restored. The import reported each damaged record, whatever else the directory had.

**Fix.** It reports a damaged record only if the same directory has no whole one of that observation.

**Test.** `tests/cases/import_reports_replaced_record.py`. The fix has no cost.

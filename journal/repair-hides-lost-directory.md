# A repair passed a directory that had lost everything

**Found by** a tester (a model), on real processes, as a gap in [the fix that added `disk.json`](lost-directory-looks-new.md).

**How it showed.** Without the index, `generation` and the segments, `cairn repair --check` exited with 0. Without `owner.json` too, a repair created an index, and the node never warned of five lost puts.

**Cause.** The check had its own, older test of earlier use, and only a start read `disk.json`.

**Fix.** A start, a repair and both checks share that test, and all read `disk.json`. Only a start writes it, so a repair cannot take away what the next start would report.

**Test.** `tests/cases/repair_hides_lost_directory.py`, and the checks in cairn-store's `absent_files`.

**Cost.** None.

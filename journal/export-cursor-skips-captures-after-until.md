# An export's cursor skipped the captures after `--until`

A lead of a tester (a model), reproduced on 0.5.0.

**How it showed.** Repeated exports with `--until 1h --cursor` never listed a capture that had already arrived, and was too new for the earlier run. The same held for a later date.

**Cause.** The cursor is a position in the order of arrival, and passes the rows that the filter rejects.

**Fix.** The printed cursor also has the export's `--until`. The next export first lists all captures between that bound and its own, and then the later arrivals without those ids. In the other order,
a row that arrived between the two listings would be exported twice. Holding the cursor back at the first rejected row was rejected: it repeats rows, and one capture dated in the future would hold it for good.

**Test.** `test_a_cursor_finds_the_captures_after_the_earlier_until` in `tests/test_export.py`.

**Cost.** One more filtered listing, and the ids of its rows in memory. A cursor that 0.5.0 has printed has no bound, so what it skipped needs one export without a cursor.

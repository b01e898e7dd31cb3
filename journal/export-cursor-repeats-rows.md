# An export's cursor repeated rows after `--until` had moved back

Found by a tester (a model) on real processes, before any release had it.

**Symptom.** One full export, and three with its cursors and an advancing `--until`, gave 4, 0, 1 and 2 rows for 4 observations.

**Cause.** The [cursor](export-cursor-skips-captures-after-until.md) had only the latest bound, and the next export listed every capture after it.

**Fix.** The cursor also keeps each earlier export that had a later bound. The captures between two bounds are listed from the position of the last export that included them.
Refusing an earlier bound was rejected: a cursor of 0.5.0 has none, so every periodic job with `--until` would fail after the upgrade.

**Test.** `test_a_cursor_finds_the_captures_after_the_earlier_until` in `tests/test_export.py`.

**Cost.** The cursor grows by one position each time the bound moves back, until a bound passes the earlier one.

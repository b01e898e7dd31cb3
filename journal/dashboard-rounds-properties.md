# The dashboard rounded large integers in properties

Found by the dashboard tester, a model, in Chromium against real nodes. 1799491829123456789 appeared as 1799491829123456800.

**Cause.** `JSON.parse` makes a double of every number.

**Fix.** A reviver keeps the source text of each number that a double would print differently, and properties are formatted from it. Values stay numbers, so no other code changes. A browser that gives a reviver no source text shows "about" before such a number; that branch has no test, because Chromium has the text.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_numbers_in_properties_keep_their_digits`.

# One property reversed the digits of the next

Found by the dashboard tester, a model, in Chromium against real nodes. After a note that ended in U+202E, `depth_m: 12` read 21.

**Cause.** All properties were one run of text, so an override of the writing direction lasted to its end.

**Fix.** Each name and value is in a `bdi` element, and so is an intent's name.

**Test.** `test_a_property_does_not_reverse_the_next` in tests/test_dashboard_accuracy.py.

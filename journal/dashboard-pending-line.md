# A narrow pending line looked as if it were on board

Found by the dashboard tester, a model, in Chromium against real nodes. Lines of 0 and 20 m were solid whether pending or not.

**Cause.** The only sign of a pending shape was a hollow fill, and the outline of such a line leaves no room for one.

**Fix.** Pending hazards also have a colour of their own. Dashes were rejected, because the outline runs along a line twice, and the second pass can fill the gaps of the first.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_pending_line_differs_from_one_on_board`.

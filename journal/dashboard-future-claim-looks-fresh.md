# After a reset of the clock, the dashboard showed an old claim as new

Found by the dashboard tester, a model, in Chromium against real nodes. A robot restarted in 1970, and its claim of 5 hours before read "0 s ago", while `check_limits` has `wrong_clock` for that case. A clock that is only a day slow does not show it, because the robot then drops the claim.

**Cause.** Negative ages were shown as 0.

**Fix.** An age under -2 minutes reads "in the future", wherever the page shows one.

**Test.** `test_a_claim_in_the_future_is_not_shown_as_fresh` in tests/test_dashboard_accuracy.py.

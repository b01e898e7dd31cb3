# The correction of a clock renewed the download budget

**Found** by a tester, a model. A robot's clock stepped back across midnight and was corrected, four times. The robot received about
three times its daily budget.

**Cause.** A new day began whenever the clock's day was later than at the last reading.

**Fix.** The budget remembers the day on which it began to count, and returning to that day renews nothing. Renewing only beyond the latest
day ever seen was rejected: a clock that had once been years ahead would stop all downloads. So a step forward to a day that has not
been counted still renews the budget once; the robot cannot tell it from having been switched off.

**Test.** `the_correction_of_a_clock_step_does_not_renew_the_budget_and_a_later_day_does`, which failed before the fix, and
`tests/cases/clock_step_renews_budget.py`.

**Cost.** None.

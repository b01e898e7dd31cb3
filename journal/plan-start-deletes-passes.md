# Next week's plan deleted this week's

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** A file for next week listed the stations' permanent link with its real start date. Publishing it deleted every remaining pass of the running plan, with or without `--start`.
Next week's file with today's `--start` left six days without a pass, and needed no `--force`.

**Cause.** The file applied from the earliest of `--start` and all its rows. The check for gaps counted the previous plan's passes up to the file's first pass, although the splice deleted them.

**Fix.** A file applies from `--start`, or else from its first pass. The splice and the check take that time from one function.

**Test.** `plan_of_next_week_keeps_the_running_one_or_is_refused` in `cairn/tests/operator/mistakes.rs`.

**Cost.** Rows are cut at `--start`, and a file that ends before it is refused.

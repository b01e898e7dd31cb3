# Rows above a sorted header vanished

Found by the dashboard tester, a model, on real processes. A table that was sorted together with its header gave 30 of 50 contacts, or 2 of 4 nodes, with exit status 0.

**Cause.** Whatever preceded the header within 50 lines counted as a title.

**Fix.** A line there that fills every required column, and has a number in one, is refused.

**Test.** `data_rows_above_the_header_are_rejected_and_titles_are_not` in cairn-operator.

**Cost and limits.** A title that looks like such a row is refused too.

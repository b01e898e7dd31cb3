# A wipe in a fleet of two stations raised a false alert

Found by the tester of the clients, a model, on real nodes whose scrapes promtool replayed. `CairnNothingSaved` fired after one of two stations got a new disk, although observations were saved throughout.

**Cause.** The wipe voided that station's receipts, so the highest count of saved observations fell. The rule took only a rise above the count of 2 hours ago as progress.

**Fix.** While the count is below that one, a rise from its minimum of the last 2 hours is progress. Using the minimum at all times would let the dip after a restart hide the alert.

**Test.** Two cases in tests/alerts_test.yml: a wipe, and a count that stays low or only returns.

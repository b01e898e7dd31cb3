# The dashboard drew a grown hazard like a withdrawn one

Found by the dashboard tester, a model, in Chromium against real nodes. A thaw hole that superseded a smaller one was the same blue disc as a withdrawal.

**Cause.** Every observation with `supersedes` was classed as a "correction", although most corrections are the hazard as it is now.

**Fix.** Only a correction with `"withdrawn": true` is a withdrawal, as in the keepout mask. Any other takes the class of its kind. The page reads `superseded_by` as the node gives it, and marks an entry that is dated in the future.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_correction_is_a_hazard_unless_it_withdraws_one` and `test_a_correction_that_is_dated_in_the_future_leaves_the_hazard_live`.

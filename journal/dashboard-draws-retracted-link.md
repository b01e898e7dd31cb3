# The dashboard drew a retracted withdrawal over its hazard

Found by the tester of the clients, a model, in Chromium on real nodes. A user followed a link to a withdrawal, and the operator then retracted it. The map kept drawing it, on top of the hazard that was current again.

**Cause.** The page fetches the header of a followed observation that the answer omits, and a header has no mark of retraction.

**Fix.** Such an observation is drawn only if it is superseded. Otherwise it stays in the list, with a warning.

**Test.** `test_a_linked_withdrawal_is_not_drawn_once_it_is_retracted` in tests/test_dashboard_accuracy.py.

**Cost.** A followed correction on other ground is listed with its position, but not drawn.

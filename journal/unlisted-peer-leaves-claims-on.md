# A station that awaits an unlisted peer still gives claims (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** The station said `catching_up`, and its own answer had no claim. A robot got a fresh claim from it, and omitted a saved hole whose only copy was on the unlisted robot, in 2 of 2 runs.

**Cause, from the code.** The list of unlisted peers, which 7bce9ac added, is only in the driver's snapshot. The core decides claims by its own reasons for catching up.

**Fix.** None has been tried.

**Test.** `tests/cases/unlisted_peer_leaves_claims_on.py` is expected to fail.

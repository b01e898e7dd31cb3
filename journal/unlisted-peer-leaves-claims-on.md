# A station that awaits an unlisted peer still gave claims

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** The station said `catching_up`, and its own answer had no claim. A robot got a fresh claim from it, and omitted a saved hole whose only copy was on the unlisted robot, in 2 of 2 runs.

**Cause, from the code.** The list of unlisted peers, which 7bce9ac added, is only in the driver's snapshot. The core decides claims by its own reasons for catching up.

**Fix.** The driver tells the core whether it has unlisted peers, and the core then issues no claim, as for any other catching up.

**Test.** `tests/cases/unlisted_peer_leaves_claims_on.py`, which failed without the fix.

**Cost.** By reading: robots get no new claim from that station until its manifest lists the peer, or the operator publishes.

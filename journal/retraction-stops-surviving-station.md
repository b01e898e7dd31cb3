# A retraction ended the claims of the survivor of two stations

Found by a tester of [the horizons](../docs/claims.md), a model, by reading and then on real processes.

**Symptom.** One of two stations was dead, and the other claimed. The operator retracted a period, and the robots' checks failed from then on.
Revoking a robot, adding a kind and a step back of the clock take the same path.

**Cause.** Those events erase the horizons, which hold only under one manifest and one clock. They also erased the fact that the station had compared state since its start,
and no station was left to compare with.

**Fix.** That fact stays. It only guards against a rollback, which needs a start.

A station that still recovers from a loss is the exception. It may have been repaired while a period was retracted, and so lack headers that an undo needs, and their payloads.

**Test.** `survivor_of_two_stations_claims_again_after_its_clock_has_stepped_back` in `cairn-testbed/tests/simulator/claims.rs`. The simulator has no changes of the manifest.

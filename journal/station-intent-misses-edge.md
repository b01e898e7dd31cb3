# A station's intent for a named area missed the hazards at its edge

Found by the answers tester, a model, on real processes.

**Symptom.** Eight thaw holes reached into an area from just outside, so a query listed them. After a station had declared an intent for that area, five stayed in their origin's backlog.

**Cause.** The intent had exactly the area's cells. A robot added a margin to its own request, and a station did not.

**Fix.** [Every intent has that margin](summary-without-footprint.md). All eight then arrived within four passes.

**Test.** Robots and stations resolve an intent's ground in one function, which `an_intent_for_a_named_area_brings_the_hazards_at_its_edge` exercises on a robot.

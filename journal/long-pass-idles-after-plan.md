# A pass idled once it had carried its planned volume

**Found** by the links tester, a model, on real processes.

**Symptom.** With an expired plan, a pass of 8 minutes carried nothing for 70 s, while the satellite held 58 payloads of the robot's intent.

**Cause.** A plan is cut at the volume of the pair's nearest contact, and was replaced only when one of its inputs changed.

**Fix.** A plan that had at least 90% of that volume is outdated once the link has sent it and idles. That also holds for a station's load of a satellite.

**Cost.** At most one plan that finds nothing.

**Test.** `link_that_has_sent_a_whole_plan_gets_another`, in `cairn-core/src/link/tests.rs`.

# A lasting link never sent a payload again that the robot had evicted

**Found** by the links tester, a model, on real processes.

**Symptom.** A docked robot fetched one valley, evicted it for another, and declared the first again. None of its 10 payloads arrived in 700 s.

**Cause.** The sender remembered all that the robot had been sent, had sent or had declined on the link, and excluded it from every later plan.

**Fix.** Each further demand of the robot replaces that memory, apart from the transfers that should have left within the last 10 s. The demand cannot reflect those, and the robot would grant one in flight again.
A report of evictions would be more exact, but robots of release 0.3.0 send none.

**Cost.** After a new demand, the sender may offer payloads that the robot holds, at about 25 bytes each.

**Test.** `new_demand_gets_an_evicted_payload_again_but_not_one_in_flight`, in `cairn-core/src/link/tests.rs`.

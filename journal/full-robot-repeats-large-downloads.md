# A full robot downloaded the same large payloads in every pass

**Found** by a tester of the fixes of lasting links, a model, who measured the traffic of idle fleets of real processes.

**Symptom.** A robot with a quota of 8 MB intended to enter an area with 15 MB of observations, four of them 2.5 MB. Nothing was captured, and it downloaded 45 MB in four cycles and 30 MB in the next three. Release 0.3.0 does the same.

**Cause.** A robot declines what it has evicted only while it holds over 90% of its capacity, and forgets that set as soon as an eighth is free. Evicting one large payload ended both, so the payloads displaced each other in turn.

**Fix.** If the largest evicted payload exceeds one batch of eviction (a sixteenth of the capacity), the robot counts as full until that payload fits its surplus. The same robot then downloaded 17 MB, and nothing after that. Nothing changes for smaller payloads.

**Cost.** In that state, the robot also declines a small evicted payload that would fit, until its intents change.

**Test.** `robot_declines_a_large_evicted_payload_although_its_eviction_has_left_free_space`, in `cairn-core/src/tests/eviction.rs`.

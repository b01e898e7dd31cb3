# A repeated query stopped the relaying of large payloads

**Found** by the tester of links, a model, on real processes.

**Symptom.** A client repeated one query on a full satellite. None of 3 payloads that went in ranges reached the remote station in 8 cycles.

**Cause.** The [earlier fix](satellite-query-stops-relaying.md) overrode pins by the class of the eviction. A relayed range evicts like prefetch, and robots and crosslinks relay in the spare class.

**Fix.** The class of the offered entries decides. Prefetch, and eviction ahead of need, still spare listed payloads.

**Cost.** More offers can take a listed payload from a satellite once 3 s have passed.

**Test.** `only_on_a_satellite_does_a_relayed_copy_displace_a_listed_payload`, in `cairn-core/src/link/tests.rs`.

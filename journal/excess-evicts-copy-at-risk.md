# A robot above its capacity evicted a copy at risk

A model that worked on the store found it by reading. A tester of the [fix for last copies](last-copies.md), a model, showed it in the state machine. It was not run on real processes.

**How it showed.** A robot's cache held only copies at risk, and its capacity fell. It evicted three of them. Headers that exceed the quota take the same path.

**Cause.** `evict_excess` asked for space as a capture does, and a capture may displace a copy at risk.

**Fix.** It does so only while an admitted put waits for that space.

**Test.** `exceeded_capacity_evicts_no_copy_at_risk`.

**Cost.** Such a robot stays above its capacity until receipts or the next put arrive, as one that is full of custody does.

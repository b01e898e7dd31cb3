# Receipts did not cross a robot with a download budget

**Found** by a tester of [an earlier fix](comparison-stops-at-limited-robot.md), a model, on real processes beside stations of 0.3.0. **Partly fixed.**

**Symptom.** A robot was the only route between two stations, and a client gave it a budget of 200 MB a day. Both stations held an observation, and after five round trips its origin still said `in_transit`, so it could never free it. 0.3.0 said `saved`.

**Cause.** That fix let a client's budget end the carrying of receipts, as a configured one does. They then crossed only while a station of this release was catching up.

**Fix.** Only a configured budget ends it, as in 0.3.0.

**Cost.** Relayed receipts can exceed a budget that a client has set. They take at most 1% of a pass, or more while a station awaits them.

**What remains.** With `download_bytes_per_day` in the configuration, the origin does not hear of the save until another route exists, in 0.3.0 too. No fix was tried.
A station could set `needs_receipts` while old observations lack a second receipt, but an overloaded fleet would then spend its budgets on receipts.

**Tests.** `receipts_cross_a_robot_whose_download_budget_a_client_has_set`, and the expected failure `receipts_cross_a_robot_with_a_configured_download_budget`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.
The earlier fix's test of short passes had passed without it: both stations held everything, so the stream retired and no receipt had to cross. Its stream stays live now, and it fails without `needs_receipts`.

# Receipts did not cross a robot with a download budget

**Found** by a tester of [an earlier fix](comparison-stops-at-limited-robot.md), a model, on real processes beside stations of 0.3.0.

**Symptom.** A robot was the only route between two stations, and a client gave it a budget of 200 MB a day. Both stations held an observation, and after five round trips its origin still said `in_transit`, so it could never free it. 0.3.0 said `saved`.

**Cause.** That fix let a client's budget end the carrying of receipts, as a configured one does. They then crossed only while a station of this release was catching up.

**Fix.** Only a configured budget ends it, as in 0.3.0.

**Cost.** Relayed receipts can exceed a budget that a client has set. They take at most 1% of a pass, or more while a station awaits them.

**A configured budget.** With `download_bytes_per_day` in the configuration, the origin did not hear of the save until another route existed, in 0.3.0 too.
Such a robot states on each link how many bytes of awaited receipts it takes. A peer also sends it receipts that no station awaits, if they and the archive summaries fit in a twenty-fifth of that.
That is 1% of what the budget has left for payloads, and each announcement counts in full, so a lasting link cannot exceed it.
This costs up to 1% of the remaining budget per pass, and only in a fleet that relays. Larger sets of receipts still do not cross, as with any robot whose pass they exceed by their share.
The alternative, a station that sets `needs_receipts` while old observations lack a second receipt, would let an overloaded fleet spend a quarter of its budgets on each pass.

**Tests.** `receipts_cross_a_robot_whose_download_budget_a_client_has_set`, and `receipts_cross_a_robot_with_a_configured_download_budget`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.
The earlier fix's test of short passes had passed without it: both stations held everything, so the stream retired and no receipt had to cross. Its stream stays live now, and it fails without `needs_receipts`.
A test had required that a budget of 1 GB carries no receipt that is not awaited, which is this bug. It checks the limit of 1% instead.

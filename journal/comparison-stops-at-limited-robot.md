# A restarted station never compared through a robot with a budget or short passes

**Found** by the developer of [an earlier fix](carriers-drop-summaries.md), a model, on state machines.

**Symptom.** Two stations were joined only by a robot with a download budget. One restarted, and stayed `catching_up`.

**Cause.** The comparison needs the other station's receipts and summary. Robots carried those only as an optimization of relaying: without a budget, and within 1% of a pass.

**Fix.** A station that catches up, and awaits a target, says so in its relay request. Robots then carry receipts whatever their share of a pass, and the summaries follow the last of them.
A robot with a budget states a quarter of what it has left for payloads, and is announced the receipts only if all of them fit in that. Robots store relay requests, so that a restart between two stations does not forget one.

This concerns a configured budget. Applying it to one that a client has set [stopped receipts](budget-stops-relayed-receipts.md).

**Limits.** The budget is hard, so one whose quarter is below the size of the fleet's live receipts carries none. Nodes of 0.3.0 ignore both new fields.

**Cost.** Receipts take up to half of a short pass while a station waits. If it waits for a station that is down, that ends once 1,024 observations wait for that station.

**Tests.** `restarted_station_compares_through_a_robot_with_a_download_budget`, `restarted_station_compares_through_passes_of_which_the_receipts_exceed_a_hundredth` and
`robot_spends_over_a_hundredth_of_its_download_budget_only_on_awaited_receipts_that_fit`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.

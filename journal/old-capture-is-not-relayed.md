# Robots did not relay old captures

**Found** by a tester of the core, a model, on real processes.

**Symptom.** A robot uploaded five observations that were 30 cycles old. A station that only another robot reached got the new ones, and never these.

**Cause.** Robots listed, and satellites selected for them, only captures of the last 24 cycles. Hubs forget the receipts of older streams, and would request their copies for ever. But the need for relaying starts at the save, and lasts through a station's outage.

**Fix.** A copy that a node has been offered for relaying counts as new for 12 to 24 cycles (`relay_offers.rs`). The set is stored, for carriers that restart. One robot's offer of what another already holds renews nothing, or they would renew each other's for ever.

**Cost.** One more entry in the index of robots and satellites.

**Tests.** `robot_lists_an_old_capture_for_a_while_after_it_was_offered_for_relaying`, in `cairn-core/src/link/lasting_tests.rs`, and `tests/cases/old_capture_is_not_relayed_by_robot.py`.

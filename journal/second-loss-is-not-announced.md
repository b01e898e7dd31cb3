# A second loss of a repaired payload was not announced

**Found** by the second core tester, a model, on real processes.

**Symptom.** Each of two stations once restarted between two repairs. Later both found the first repaired payload corrupt again. The origin said `saved` after four passes, evicted its copy, and none remained.

**Cause.** A repair entered the incarnations record only when nothing else was lost, so the restart left the repaired payload in the record's `lost` for good.
The station signed for it again under its current incarnation, to which `lost` does not apply. At the second loss the payload was already named, so no new incarnation began, and that receipt still counted.

**Fix.** A payload leaves `lost` at the moment when the station signs for it, and the record is written with that round. No receipt of the current incarnation can then list a member of `lost`.
A start revives the retired streams that `lost` names, which corrects the records that 0.3.0 left.

The tester suggested removing what the store holds from `lost` at a start. That would also make old receipts count for a packed copy that has not been read back.

**Cost.** A station publishes a record for each round that has a repair, and not only for the last.

**Tests,** in `cairn-core/src/tests/combined_faults/station_losses.rs`: `second_loss_of_a_repaired_payload_voids_its_receipts` and `repair_is_published_while_another_payload_stays_lost`.

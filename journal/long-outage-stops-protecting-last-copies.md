# An outage of over 16 cycles stopped protecting last copies

The object storage tester, a model, suspected it from the code. It was reproduced on the state machine, not on real processes.

**How it showed.** Seventeen cycles after the news that a station with retired streams could not read its archive, robots and satellites counted no loss for its payloads.
After a loss at the other holder, they would have evicted what might be the last readable copy.

**Cause.** A loss that the record cannot name counts for 16 cycles, or while the record says `is_recovering`. The station cleared that as soon as it was not catching up, and in an outage it does not catch up.

**Fix.** The station also keeps `is_recovering` while it has unreadable payloads that its record does not name. The format is unchanged.

**Cost.** For the whole outage, other nodes spend storage and air time on possible last copies, as they already did in an outage whose payloads are named.

**Test.** `other_nodes_count_an_unnamed_outage_as_a_loss_for_as_long_as_it_lasts` in `crates/cairn-core/src/tests/combined_faults/archive_outages.rs`.

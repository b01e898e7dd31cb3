# A station forgot a lost retired stream, and never fetched it

**Found** by the custody tester, a model, on real processes.

**Symptom.** A station found the only payload of a retired stream corrupt, while its link was down for three cycles. Eight cycles after the link returned, it still lacked the payload, and the holder said `saved`.

**Cause.** A station dropped an idle stream if it had no payload of it, and no valid receipt listed one. The holder's receipt was void, because it had restarted over 64 times since the retirement.
Dropping the stream deleted the station's new, empty receipt, and only that receipt makes the holder revive the stream.

**Fix.** A stream with a [missing payload](restart-forgets-missing-observation.md) is not dropped, and does not retire without every station's receipt.
A start signs an empty receipt for a stream that the station's incarnations record names as lost, which repairs what 0.3.0 dropped.
If that loss was too large to name, the station stays catching up and names the holder. A rebuild of an index that has retired streams (`cairn repair --rebuild-index`) makes the others restore all of theirs; we have only read that path.

**Cost.** The receipts of a stream that is lost everywhere stay in memory.

**Tests,** in `cairn-core/src/tests/combined_faults/station_losses.rs`: `holder_revives_a_retired_stream_that_a_station_lost_cycles_before_their_next_contact`
and `start_recovers_a_named_loss_whose_stream_an_earlier_release_has_forgotten`.

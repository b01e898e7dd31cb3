# A station said `saved` for an observation that only it held

**Found** by the core tester, a model, on real processes, with no fault but a stopped second station.

**Symptom.** Clients polled a station for an observation while it arrived. For 4 to 6 of 30 arrivals the first answer was `saved`, and later ones `in_transit`.

**Cause.** Once it had retired any stream, a station took every stream that was not in memory for a retired one. The index shows a new payload a moment before the state machine hears of it.

**Fix.** The daemon reads the stream's retired row, and the state machine uses its knowledge of retired streams only if that row lists the observation.

Reading that code showed a second wrong `saved`. A station counted another as a holder of a retired observation after that one had announced its loss, until a new receipt revived the stream.
It now leaves out a station whose record names the loss, or that has not recovered from one too large to name.

**Cost.** One more read of the index for the state of an observation that the receipts in memory do not prove saved.

**Tests,** in `cairn-core/src/tests/combined_faults/station_losses.rs`: `payload_that_the_store_has_yet_to_report_is_not_saved_beside_retired_streams` and
`retired_observation_is_saved_until_the_other_holder_announces_its_loss`.

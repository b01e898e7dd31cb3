# A station awaited a payload, and did not name its holder

**Found** by a tester of the fix, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** A payload was corrupt on one station, and its only other holder was down for good. The station stayed `catching_up` and refused listings,
and no warning said which station to repair or revoke.

**Cause.** The status named the stations that a comparison or a restoration waits for. A missing payload is a third reason to wait, for as long as a valid receipt lists it.

**Fix.** The status also names each station whose receipt lists an awaited payload that no linked station has signed for.

**Cost.** A status request reads the receipts of the streams with awaited payloads. Between passes, a station without terrestrial links names healthy holders too.

**Test.** `station_names_the_unlinked_holder_of_a_payload_that_it_awaits`, in `cairn-core/src/tests/combined_faults/station_losses.rs`.
`restored_station_awaits_the_only_station_that_knows_of_the_time_since_the_backup` had required an empty list in this state, and requires the holder instead.

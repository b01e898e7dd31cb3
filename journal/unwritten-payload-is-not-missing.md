# A station that could not write a payload presented its archive as whole

**Found** by a tester of the fix, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** A robot offered five hazards to a station whose file system had gone read-only. The station's own answer listed none, with `complete_through` at the present.
On a station where only the payload files refused writes, `missing_count` was 5 and listings still passed as whole.

**Cause.** [The earlier fix](read-only-station-claims.md) needed a transaction that failed or blocked, and another station's receipt for the payload.
A first upload has no receipt, and a failed write of a payload only cancelled its reservation.

**Fix.** The driver tells a failure of the disk from an interrupted or invalid transfer, and a station treats the first like a refusal for space.
While its writes fail or block, it does the same with the transfers in progress. Writes of headers count as blocked after 180 ticks without a result.

**Cost.** One failed write makes a station catch up until it holds that payload, or until no station has had a receipt for it for a cycle.
For the first 3 minutes of a blocked disk, the station's own answers still have a claim for the present.

**Test.** `station_catches_up_after_a_failed_write_of_a_payload_but_not_after_an_interrupted_transfer` and
`station_whose_writes_block_catches_up_until_it_holds_what_it_was_receiving`, in `cairn-core/src/tests/combined_faults/failed_writes.rs`.
`tests/cases/unwritable_station_claims_in_own_answer.py` shows it on a real file system.

# A restart made a station forget what it had lost

**Found** by the second storage tester, a model, on real processes.

**Symptom.** One saved observation was corrupt at both stations. After a clean restart of each, both had `missing_count` 0, listed with status 200, and had no warning.

**Cause.** The set of missing payloads was only in memory. A start derived it from receipts, which both stations had signed again without the payload.

**Fix.** The set is persisted, in one entry for each stream, with the transaction that writes the new receipt or an earlier one (`durability/missing.rs`).
So is the time since which no receipt lists it, and whether the station still waits for each payload. A restart therefore neither ends nor repeats the wait of one cycle.
A start also adds the losses that the station's incarnations record names, which recovers those that 0.3.0 forgot, unless they were too many to name.

**Cost.** One small entry for each stream with a missing payload. An observation that is lost everywhere stays in `missing_count` for as long as the disk lasts.

**Test.** `restarts_change_neither_the_missing_count_nor_the_timeout_of_a_loss_at_all_stations`, in `cairn-core/src/tests/combined_faults/station_losses.rs`.

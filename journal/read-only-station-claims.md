# A station that could not write kept claiming completeness

Found by the tester of users' reports, a model. A station's disk became read-only, or its writes blocked. Five hazards were offered to it, and a robot got a fresh claim with none of them.

**Cause.** A claim was dated by the copies of held payloads. A station that stores nothing has no copy outstanding, so its claim followed the clock.

**Fix.** `through` is no later than the start of a write that has succeeded. An idle station writes its state for that purpose, after all urgent writes. At first it came after copies of history too, so one unreadable tile stopped all claims; the two now take turns.
The state includes the time, because SQLite skips the disk for an unchanged value. Tracking each failed write was rejected: a blocked one reports nothing.

The station's own answers and listings had the same gap, because only a refusal for space made it catch up. While its transactions fail or block, it now counts every receipted payload that it lacks as refused.

**Tests.** `a_station_whose_writes_fail_or_block_claims_nothing_later`, and `station_that_cannot_write_catches_up_until_it_holds_what_it_lacks`.

**Cost.** One small write every 2 seconds while a satellite or robot is linked. `complete_through` is up to 2 seconds older. After one failed transaction, a station that lags refuses listings until it has caught up.

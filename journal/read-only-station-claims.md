# A station that could not write kept claiming completeness

Found by the tester of users' reports, a model. A station's disk became read-only, or its writes blocked. Five hazards were offered to it, and a robot got a fresh claim with none of them.

**Cause.** A claim was dated by the copies of held payloads. A station that stores nothing has no copy outstanding, so its claim followed the clock.

**Fix.** `through` is no later than the start of a write that has succeeded. An idle station writes its state for that purpose, after all other writes, so it starves none.
The state includes the time, because SQLite skips the disk for an unchanged value. Tracking each failed write was rejected: a blocked one reports nothing.

**Test.** `a_station_whose_writes_fail_or_block_claims_nothing_later`.

**Cost.** One small write every 2 seconds while a satellite or robot is linked. `complete_through` is up to 2 seconds older.

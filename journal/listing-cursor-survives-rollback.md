# A listing cursor survived a rollback, and repeated rows

**Found** by the history tester, a model. A station was restored from a copy made during the same start as the cursor. The cursor
got status 200, with five rows that it had passed.

**Cause.** A cursor was valid unless a later epoch began at or below it. A start raises the arrival numbers to the clock first, so
the new epoch began above a cursor that the disk had never reached.

**Fix.** An epoch begins after the last arrival number that the disk had. A power loss can undo the latest commits too, so a
listing syncs the index's log before it issues a cursor. A watch needs only its epoch to be known, because it gets a reset after
any start.

**Test.** `a_cursor_is_invalid_after_a_rollback_to_before_it_within_its_epoch` in `crates/cairn-store/tests/store/queries.rs`,
which failed before the fix. No test cuts the power after a listing.

**Cost.** One sync for each page of a listing or STAC search.

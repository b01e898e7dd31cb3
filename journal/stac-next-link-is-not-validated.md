# A STAC `next` link worked on another disk

**Found** by the clients tester, a model. After a failover to another station between two pages, a search ended with status 200
and without 150 of 200 items.

**Cause.** Its cursor was a bare arrival number.

**Fix.** It is the listing's cursor, which names the store's epoch, and gets status 410 elsewhere.

**Test.** `a_next_link_works_only_on_the_node_that_issued_it` in `crates/cairn/tests/api/stac.rs`, which failed before the fix.

**Cost.** A link that 0.3.0 has issued gets status 400.

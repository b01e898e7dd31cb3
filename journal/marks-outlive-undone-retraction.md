# A robot that could not write kept its claim after an undone retraction

Suspected by the answers tester and shown by a tester of the core; both are models. A robot on a read-only disk applied the new manifest, and passed `check_limits` with 0 of 5 hazards.

**Cause.** The state machine cleared its marks in memory. Queries read them from the index, and the write that clears those failed.

**Fix.** Stored marks name the retracted periods that they leave out. A query ignores them unless its manifest still has all of those.

**Test.** `an_undone_retraction_ends_a_claim_even_if_the_robot_cannot_write`.

**Cost.** One hash per retracted period in each query.

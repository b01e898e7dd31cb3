# A claim of history skipped the old members of a grown block

Found by the answers tester, a model. With no fault, a robot passed `check_limits` with 0 of 10 hazards.

**Cause.** A station declined a block of 64 aliases for its age. The origin added a capture to that block, and a demand for its ground then arrived during the same request.
The queue worked out what it had excluded from the block's present age, found nothing, and claimed the history.

**Fix.** The queue no longer reconstructs its past decisions. It records what it has sent, and compares that with the index when a zone is declared and before
[each claim](claim-condition.md). Omissions come from the latest comparison.

**Test.** `history_includes_the_old_members_of_a_block_that_has_grown_since_the_request`.

**Cost.** One comparison per claim.

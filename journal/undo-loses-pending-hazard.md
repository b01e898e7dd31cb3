# An undone retraction did not restore a pending hazard

Found by the core tester, a model, by reading and then on real processes.

**Symptom.** A robot reported a thaw hole, and was destroyed before it had uploaded the payload. The operator revoked it with too early a cutoff, and then moved the cutoff.
No node listed the hole again, and `check_limits` passed everywhere. Retracting a period and undoing that had the same effect; retracting the id did not.

**Cause.** Every node deletes the headers of a retracted period, so that a flood frees its space. An undo copies them again from the payloads, but nobody had this one.

**Fix.** A station moves a retracted block into a second index, which no request, batch or claim reads, and leaves it on the disk. It deletes the block once a check finds all its payloads,
or when those blocks exceed 1/32 of the table. An undo moves them back. Keeping them in the first index would have sent them to every peer at each request, to be deleted there.

**Cost.** Up to 1/32 of a station's table. A header that did not fit is not restored, and answers then say `lacks_history`, because the station's list of pending headers still has it.
A header that only satellites or robots had when the retraction reached them is not restored either, nor is one that a station of 0.3.0 has deleted.

**Tests.** `an_undone_retraction_restores_the_pending_header_of_a_lost_robot` and `a_retracted_flood_of_pending_headers_frees_the_table_and_displaces_no_other_retracted_header`.

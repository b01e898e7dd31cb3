# A station signed for packs that its moved archive lacked

**Found by** a tester, a model, on real processes.

**How it showed.** An archive was moved by an incomplete copy. The station started without a warning, and a robot released ten observations that only the other station held. The probe would have taken 105 days for a year's packs.

**Cause.** Listings served only to find unknown packs. The comparison in the other direction ran only when an outage ended within one process.

**Fix.** Every listing also counts the indexed packs that it lacks as unreadable, which voids their receipts and makes their checks due. The first listing does so before the station stops catching up.
A start at a new location makes that comparison before it opens any link. Refusing such a start was rejected, because the old location may be gone.

**Test.** `rollbacks::a_start_announces_the_packs_that_a_moved_or_rolled_back_location_lacks` in cairn-archive.

**Cost.** The first start after a move waits for a listing, of one request per 500 packs. Each listing takes one more read of the index per pack, and a byte of memory.
After a restart at the same location, earlier receipts count until the listing ends, as they did while the station was stopped.

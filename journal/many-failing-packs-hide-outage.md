# Many failing packs hid a later outage

**Found by** the tester of object storage, a model, on real processes.

**How it showed.** With over 64 refused packs, a station signed for new payloads, packed them, and kept those receipts when the whole location failed. The origin released its copies.

**Cause.** Over 64 failing packs and a failing location were one state, and only a change of state was announced.

**Fix.** The limit is gone: failing packs are always listed, and the rows of each are read once.

**Test.** `outages::any_number_of_refused_packs_hides_neither_readable_ones_nor_a_later_outage` in cairn-archive.

**Cost.** Memory, and time for each check, in proportion to the failing packs.

# A robot refused captures although a station held its whole cache

Found by a tester of the [fix for evicted last copies](capture-evicts-last-copy.md), a model, on real processes. 0.3.0 does not have it.

**How it showed.** Two of three stations were revoked. The third held everything, and a full robot stayed in contact with it for six cycles. The robot accepted 2 of 12 puts.

**Cause.** The news of a loss travels ahead of receipts, so the whole cache enters custody as copies without a known holder. The limit of half the store applied only on entry,
and only a second receipt released a copy. That fix widened the bug from copies under 8 cycles old to all.

**Fix.** A put that has no other space displaces others' copies in custody that a station is known to hold, and no more of them than it needs.
Half of the store stays protected. At first that held only until the holder was heard from, which [exposed second copies](capture-displaces-second-copy.md).
The same run then accepts 12 of 12.

**Attempt.** An earlier variant displaced nothing without the holder's health record, which satellites do not announce to robots. It passed a unit test, and changed nothing on real processes.
A receipt is as good a sign of life, and it only decides which copies go first.

**Tests.** In `tests/eviction/last_copies/captures.rs` of cairn-core: `one_receipt_after_the_news_frees_only_the_custody_beyond_half_of_the_store`
and `captures_displace_only_the_copies_that_the_remaining_station_has_receipted`.

**Cost.** A displaced copy is lost if its one station loses its disk too before it has repaired the others.

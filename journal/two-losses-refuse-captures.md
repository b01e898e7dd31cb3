# A full robot refuses captures after two losses, until receipts arrive (open)

Found by a tester of the [fix for evicted last copies](capture-evicts-last-copy.md), a model, on real processes. That fix caused it; 0.3.0 does not have it.

**How it showed.** Two of four stations were revoked, and the other two held everything.

| Robot | Result | Before that fix |
| --- | --- | --- |
| New, 30 cycles after the revocations; it prefetches from a neighbour | 0 of 12 puts, in one of two runs | 12 of 12 |
| Full, and upgraded from 0.3.0 out of contact, 30 cycles after the revocations | 2 of 20 puts | 14 of 20 |
| Full, and in contact only with another robot | All its cache is in custody for 5 cycles | Not run |

**Cause.** A node dates a loss by its news, and has no receipts for most of its cache. The limit on downloads counts only those that have arrived, so one offer can pass it.

**Not fixed.** Undoing that fix would evict last copies silently, whereas a refused put tells its caller. Counting granted downloads towards the limit would end the first row; it has not been tried.
The others need a trustworthy date for a revocation, or receipts that travel with its news.

**Test.** `one_offer_after_the_news_leaves_half_of_the_store_to_captures`, which is expected to fail.

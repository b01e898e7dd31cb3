# A robot refuses captures although a station holds its whole cache (open)

Found by a tester of the [fix for evicted last copies](capture-evicts-last-copy.md), a model, on real processes. 0.3.0 does not have it.

**How it showed.** Two of three stations were revoked. The third held everything, and a full robot stayed in contact with it for six cycles. The robot accepted 2 of 12 puts.

**Cause.** The news of a loss travels ahead of receipts, so the whole cache enters custody as copies without a known holder. The limit of half the store applies only on entry,
and only a second receipt releases a copy. That fix widened the bug from copies under 8 cycles old to all.

**Attempt.** A put that had no other space moved others' copies back to the cache, down to half of the store, if a station that had been heard from since the latest loss had receipted them.
A full satellite has that rule. It passed a unit test, but changed nothing on real processes, probably because it needs that station's health record, which satellites do not announce to robots. It was not kept.
Without that condition, a capture would evict copies that a wiped, silent station has receipted. That variant has not been measured.

**Test.** `tests/cases/one_receipt_leaves_store_in_custody.py`, which is expected to fail.

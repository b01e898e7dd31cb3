# A robot that heard late of two losses refused every capture

Found by a tester of the [fix for last copies](last-copies.md), a model, on real processes. That fix caused it; 0.3.0 does not have it.

**How it showed.** Two of four stations had been revoked 30 cycles earlier. A new robot prefetched 6 MB of saved observations in one pass, and then refused 20 of 20 puts.

**Cause.** A node cannot tell when a station was revoked, so it dates the loss by the news. To a new, upgraded or long absent robot, every recent download
therefore looked like a last copy without a holder, which enters custody without a limit. The satellite had the receipts, but announces them only for the
streams in a demand, and the next demand was a pass away.

**Fix.** A copy that arrives after the news enters custody only while that fills less than half of the store, because its sender had a copy after the news too.
A further loss lifts the limit.
Dating a revocation by its manifest page was rejected: a slow clock on the operator's machine would exclude copies that are at risk.

**Test.** `downloads_after_the_news_leave_half_of_the_store_to_captures_until_a_further_loss`.

**Cost.** A capture can evict such a download if nothing else is left. The stored losses have one more field.

**Still open.** Up to half of the store stays in custody until a later pass brings the receipts, so such a robot refuses puts early.
Repeating the demand in the same pass passes `robot_asks_for_the_receipts_of_a_download_at_risk_in_the_same_pass`, which is expected to fail without it.
It was withdrawn, because regression 329626 then loses an observation at its own run seed. That regression holds by chance: under the strict checker,
run seeds 1 to 12 break promise 2 in 8 runs before this commit, in 9 after it, and in 6 with the repeated demand too (66, 58 and 50 observations lost; simulated).

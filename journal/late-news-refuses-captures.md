# A robot that heard late of two losses refused every capture

Found by a tester of the [fix for last copies](last-copies.md), a model, on real processes. That fix caused it; 0.3.0 does not have it.

**How it showed.** Two of four stations had been revoked 30 cycles earlier. A new robot prefetched 6 MB of saved observations in one pass, and then refused 20 of 20 puts.

**Cause.** A node cannot tell when a station was revoked, so it dates the loss by the news. To a new, upgraded or long absent robot, every recent download
therefore looked like a last copy without a holder, which enters custody without a limit. The satellite had the receipts, but announces them only for the
streams in a demand, and the next demand was a pass away.

**Fix.** A copy that arrives after the news enters custody only while that fills less than half of the store, because its sender had a copy after the news too.
A further loss lifts the limit.
Dating a revocation by its manifest page was rejected: a slow clock on the operator's machine would exclude copies that are at risk.

**Test.** `downloads_from_a_station_after_the_news_leave_half_of_the_store_to_captures_until_a_further_loss`.

**Cost.** A capture could evict such a download if nothing else was left. [A later fix](capture-evicts-last-copy.md) allows that only if a station has sent it. The stored losses have one more field.

That left up to half of the store in custody until a later pass brought the receipts, and 14 of 20 puts were accepted. The robot therefore also repeats its demand in the same pass
if the last one lacks the download's stream: 20 of 20. `robot_asks_for_the_receipts_of_a_download_at_risk_in_the_same_pass` shows it.

The repeated demand was at first withdrawn, because regression 329626 then lost an observation at its own run seed. After unrelated changes it does not. That regression held [by chance](wipe-looks-like-new-station.md):
under the strict checker, run seeds 1 to 12 broke promise 2 in 8 runs before the first fix, in 9 after it, and in 6 with the repeated demand too (66, 58 and 50 observations lost; simulated).

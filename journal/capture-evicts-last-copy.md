# A capture or an upload evicted a possible last copy

A model that worked on [last copies](last-copies.md) found it by reading. Another showed it on real processes.

**How it showed.** Two of three stations were revoked 12 cycles after they had saved 22 observations. A robot held the only copies, heard of the revocations, and then captured. It evicted 7 of the 22.

**Cause.** Copies at risk entered custody only up to half of the store, unless the node judged that no station held them. It assumed that an observation over 8 cycles old had reached a third station,
and that whoever had sent a copy after the news would keep its own. Neither is knowledge. On a satellite, an upload displaced such copies too, although its origin still held it.

**Fix.** A copy at risk is in custody unless a station is known to hold it: by a valid receipt, or because that station has sent it since the latest news. The guess by age is gone.
The limit for downloads that [late news](late-news-refuses-captures.md) needs is applied before they arrive: a robot takes none while others' copies at risk without a receipt fill half of its store.

`evict_excess` takes the same path, and so evicts only what a station is known to hold. A copy with one valid receipt can still give way to a capture, after all other cache.
That station may have been wiped too, but no news of that has arrived. Keeping these as well would make every full robot of a fleet with two stations refuse captures throughout a recovery.

**Tests.** `capture_or_upload_evicts_no_copy_at_risk_that_no_station_is_known_to_hold`, `downloads_from_a_satellite_after_the_news_leave_half_of_the_store_to_captures_until_their_receipts`,
and on real processes `tests/cases/capture_evicts_old_last_copies.py`.

**Cost.** After two stations' losses, a full robot refuses captures, and a full satellite uploads, until the first receipts for its cache arrive, which is normally at its next pass or station.
Testing found [a refusal that needed a second station to end](one-receipt-leaves-store-in-custody.md), and [refusals after old revocations](two-losses-refuse-captures.md).
In six simulated scenarios with repeated wipes, at eight run seeds, this raised the refused captures from 221 to 264. Recognizing wipes had raised them from 142.

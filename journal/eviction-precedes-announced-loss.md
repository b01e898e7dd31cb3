# A robot evicted a last copy while the news of its loss was on the link

Found by a model in the trace of search seed 5000369 (simulated).

**How it showed.** A full robot evicted the last copy of an observation 0.14 s into a pass. The same satellite brought the news of the stations' wipes.

**Cause.** Records take one round trip more than offers, because they are announced and then requested. So the first offer of a pass was answered, with a whole batch of evictions, before the news that the peer had already announced.

**Fix.** In the first 5 s of a link, an offer that needs an eviction waits for the announced records that can void receipts. The limit keeps promise 4 if the peer never sends them.

**Test.** `offer_that_needs_an_eviction_waits_for_announced_news_of_a_loss`.

**Cost.** Such an offer waits for a round trip and up to one tick. A robot's first upload to a satellite leaves before its announcement, so it does not wait.

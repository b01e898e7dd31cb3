# A robot evicted a last copy while the news of its loss was on the link

Found by a model in the trace of search seed 5000369 (simulated).

**How it showed.** A full robot evicted the last copy of an observation 0.14 s into a pass. The same satellite brought the news of the stations' wipes.

**Cause.** Records take one round trip more than offers, because they are announced and then requested. So the first offer of a pass was answered, with a whole batch of evictions, before the news that the peer had already announced.

**Fix.** In the first 5 s of a link, an offer that needs an eviction waits for the announced records that can void receipts. The limit keeps promise 4 if the peer never sends them.

**Test.** `offer_that_needs_an_eviction_waits_for_announced_news_of_a_loss`.

**The first upload.** That left a gap, which the same model noted and another showed on real processes. A robot's first offer is urgent, and overtakes its own announcement, so the satellite knew of nothing to wait for.
With a robot that had a backlog and had heard of two revocations, a full satellite evicted 12 last copies; none if the news came first.
A robot that knows of a loss therefore announces those records in the urgent lane, ahead of its offers. A satellite also postpones evictions for headroom while it awaits them.
`robot_announces_a_loss_in_the_urgent_lane_ahead_of_its_first_offer` and `satellite_evicts_nothing_for_headroom_while_it_awaits_announced_news` show it.

**Attempt.** Making every such offer wait for the peer's first announcement also worked. It delayed full nodes in fleets without any loss,
and raised a station's control bytes in `state_and_control_traffic_do_not_grow_with_restarts` by 30%, above that test's limit. It was not kept.

[A later fix](eviction-overtakes-news.md) replaced these rules and their tests.

**Cost.** Such an offer waits for a round trip and up to one tick. A robot of 0.3.0 still uploads ahead of its news, and a put never waits.

# Evictions overtook the news of a loss in five ways

A tester (a model) showed three on real processes of 0.5.0, and named the other two as leads.

**How it showed.** A full satellite evicted 6 of 27 last copies in the pass that brought the news of two wipes: on a crosslink, from a robot that had heard the news 17 cycles earlier, and when its packets were lost for 6 s.
By reading, so did a put during the round trip of the news, and an offer in mid-link or on another link.

**Cause.** [The earlier fix](eviction-precedes-announced-loss.md) had two special cases. Only a robot that itself counted a loss as recent announced it ahead of its offers, although only the receiver knows what is news.
And only an offer on the same link waited, in that link's first 5 s.

**Fix.** Every node announces the records that can void receipts to a robot or satellite in the urgent lane: when the link opens, and as soon as it has a new one. The bulk announcement omits them, so this adds one message header.
The first 4 KB of the requested ones are urgent too. More would delay offers: twelve records of 9 KB take 90 s at 9.6 kbit/s.
One function, `admission/news.rs`, decides for every eviction, and its timeouts count from the request.

| The eviction is for | A higher version is announced | Another version is |
| --- | --- | --- |
| An offer on that link | 60 s | 5 s |
| A put, headers, headroom, or an offer on another link | 10 s | No wait |

A node requests lower versions too, since a wiped station may have a slow clock. After any restart of a station most robots announce one, so waiting for those on all links would stall a satellite under a crowd.

**What remains.** Refusing after the timeout would let one dying link break promise 4 on another, or refuse captures after a station's mere restart, which looks the same in an announcement.
So a node still evicts if the announcing link brings nothing for 10 s, or closes. It then knows only that a version has changed. A peer of 0.5.0 still sends offers ahead of its news.

**Tests.** `cairn-core/src/tests/eviction/last_copies/news.rs`. The three scripts now lose 0 of 27.

# Two open failures in 3,200 unused seeds

Simulated, at c5a6c16c: `cairn search-faults --seeds 77100000..77103200`. No claim omitted a saved hazard. 99 saved observations ended without a copy, all within the checker's rules. Two seeds fail; neither is traced, and neither has a test.

| Seed | Rule | What is known |
| --- | --- | --- |
| 77100402 | Claims have not resumed at a station | It shrinks to four stations without terrestrial links, of which one starts with an old manifest and whose clock goes back 21 days for good in the second cycle. The other three never claim. A new fleet needs a state of every station, so that clock probably keeps all four unheard. |
| 77101451 | An intent starved while the archive could serve it | Not shrunk |

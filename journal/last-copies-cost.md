# What the protection of last copies costs in 0.6.0

It covers [the order of news](eviction-overtakes-news.md), [unheard stations](one-loss-hides-another.md), [marked offers](late-last-copy.md) and [lost records](lost-index-hides-losses.md). A model measured it, and all figures are simulated.

**Method.** Release 0.5.0 wrote the scenarios of search seeds 61400000 to 61401173. Both builds simulated, once each, the 504 in which a station is wiped, is revoked or loses files. They have at most four stations.
The new build had the other fixes of 0.6.0 so far, without the new rules of claims. It also revived retired streams [more often](retired-streams-miss-backups-and-receipts.md) than the final one.

| | 0.5.0 | New | Paired standard error | Runs that rose, and fell |
| --- | --- | --- | --- | --- |
| Saved, and without a copy at the end | 92 | 110 | 13 | 3, 1 |
| Refused captures | 2,309 | 2,299 | 20 | 12, 6 |
| Saved | 85,376 | 85,373 | 26 | 32, 44 |
| Mean entry recall | 0.438 | 0.438 | 0.001 | 112, 120 |

**No gain in losses shows, and a rise is not excluded.** Two scenarios have all of the difference. In both, the only two stations are wiped within one cycle or so. Mean losses at several run seeds:

| Scenario | Run seeds | 0.5.0 | A build with the new claims, without these fixes | With these fixes |
| --- | --- | --- | --- | --- |
| 61400155 | 12 | 4.2 | 5.8 | 8.2 |
| 61401010 | 8 | 5.5 | 8.1 | 9.1 |

Single runs lose 2 to 20, and these two were picked for their rise. In the one traced run of 61400155, a station was the last holder of all 12, so no warned robot or satellite evicted one.
Before its wipe that station sent 16 spare copies in place of 30. An untested guess: after an earlier rollback beside an unheard station, the satellites' custody left less space for backup copies.

**The gate.** `degraded`, with one dead and one wiped station of twelve, has a recall of 0.716, a cleared share of 0.810 and a saved share of 0.798. The build with the new claims and without these fixes has 0.719, 0.810 and 0.805.
`small-robots` has 0.891, 0.959 and 0.971. Both keep every promise.

**Not measured.** Random scenarios with twelve stations, and each fix by itself.

**Later findings.** The rise of control bytes in one test had [an older cause](retries-list-whole-queue.md). One cause of lost observations was [a satellite's custody of new uploads](presumed-risk-fills-satellite.md), which the figures above precede.

# The start of a crowded pass

## Problem

A chosen plan brings 100 to 180 robots to one satellite within seconds. Under 400, the first download took 1.2 to 1.7 s at p99. On an
accelerated cluster, where 20 s are 1.7 real seconds, 50 of 2,544 first payloads were late. All figures here are of real processes.

The guess was the one thread that plans for each robot in turn. It had 7% of the satellite's samples. The event logs of both ends, joined by
link, showed where the time went: robots had a link after 0.1 s, and sent their first offer after 1.0 s.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A robot prepared its likely areas once, 5 s before the pass. A later position or intent names others. | 50 ms of rasterizing per robot | It prepares at each beacon until the contact opens. |
| It never prepared their search regions, which the request for headers needs. | Another 27 ms | It does. |
| A satellite rasterized each area when a robot first named it. | 0.4 s of the driver's thread under 400 robots | It computes the small areas in the background at its start. |
| Opening and whole demands shared one queue of four plans, and each reply waited behind those four. | Read from the code | The driver runs one plan after each batch of other commands, opening demands first. The semaphore and one task per link are gone. |
| On several hosts, each line of the event log is synced, also on the driver's thread. Beside payload writes, a group's sync took 50 to 300 ms. | See below | The manual puts the logs on another disk, and the launcher warns otherwise. |

One machine of 8 cores, two of them the satellite's; one run each, and each row on top of the last:

| Code | Robots | First download: median, p99 |
| --- | --- | --- |
| 6772d39 | 200 | 2.09, 3.06 s |
| The driver's queues, and the satellite's areas | 200 | 2.02, 3.05 s |
| The same | 100 | 1.11, 1.48 s |
| Robots prepare until the contact opens | 100 | 0.69, 1.01 s |
| And their search regions | 120 | 0.18, 0.51 s |

The robots' six cores were saturated in the first rows, which hides what the satellite's changes gain by themselves.

What remains at p99 is packet loss. At 1%, a tenth of the links lose one of the packets ahead of their first payload, which costs about 0.2 s: a packet
counts as lost after three round trips, so that [jitter](rate-estimation.md) is harmless. The hundredth link loses two.

## Synced logs

Chosen `field`, 100 robots, 3 hours, speed 12, payload scale 0.05, twelve hosts of 4 cores, code of 6772d39. Every second host had its logs in memory.

| The satellite's logs | Downloads | Median, p99, worst | Over 20 s |
| --- | --- | --- | --- |
| On the nodes' disk | 803 | 5.4, 28.3, 30.6 s | 30 |
| In memory | 314 | 4.7, 14.1, 20.5 s | 1 |

Syncing on another thread would not help enough: a payload may leave only once its departure is durable, so each would still wait longer than
the link's read-ahead lasts. Not built. The one late download with logs in memory was on a pass at 0.43 of its rate, which that scale makes 43 kbit/s.
Its offer took 11 s to get a reply, behind control messages of full size.

## Memory and CPU

A heap profile gave 500 KB per link: 223 KB of payload read ahead, 72 for the incoming chunk, 78 for headers, 40 for packets, and 35 each for the demand and the connection.
The read-ahead is now 200 ms, not 500; links of 150 Mbit/s already had 110 ms.

| Tried, with 120 robots | Peak | Kept |
| --- | --- | --- |
| No transparent huge pages | 189 to 172 MB | No: it would apply to stations and queries too, whose speed we did not measure |
| Also return freed memory at once | 160 MB | No, for the same reason |

The CPU profile is flat, and has the same shape with 100 and 400 robots: QUIC 25%, headers 23%, the store's thread without headers 7%, writing payloads 11%, the socket's thread 10%,
the links' tasks 8%, waking threads 6%, the driver 3%. Half of the headers' share is the benchmark's: its satellite starts with 180,000 payloads whose headers it has yet to copy.

Sleeping between reads of the socket, so that each wake-up handles more packets, was not kept. With 120 robots, 2 ms gave 1.24 and 1.29 cores against 1.20 and 1.35. One run with 8 ms gave 1.14, and raised the p99 from 0.6 to 0.95 s.

## Twelve hours on one host

Chosen `field`, 100 robots, 12 hours, seed 61, code of c55766c: 172 processes at speed 12 and payload scale 0.017, on 12 cores that builds also used. At 32,900 s, a twelfth of the nodes
was killed for 15 minutes, and another twelfth wiped for 20. It is one run, with 95 entries; the independent scorer found the same late payloads and no other violation.

| | Real | Simulated |
| --- | --- | --- |
| Entry recall; tail | 0.903; 0.740 | 0.927; 0.807 |
| Header recall; hazard recall | 0.956; 0.989 | 0.957; 0.989 |
| Saved share | 0.818 | 0.858 |

Promises 1, 2, 3 and 5 held. 107 of 6,132 first payloads were late, 104 of them downloads.

| A pass's rate, as a share of the published one | Downloads | Late | Median delay |
| --- | --- | --- | --- |
| Up to 0.35 | 49 | 47% | 19 s |
| To 0.5 | 131 | 17% | 15 s |
| To 0.7 | 198 | 7% | 10 s |
| Below 1 | 208 | 4% | 7 s |
| 1 | 2,277 | 1.6% | 5 s |

The delay follows the inverse of the rate. At this scale a full pass has 34 kbit/s, and handshakes and demands keep their size. That suggests the scale as the main cause, but only a run at full scale can show it.

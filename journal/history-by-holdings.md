# A season of history

## The problem

By the measured rates, a busy valley's headers would outgrow a robot's table after 40 to 200 days. That was an inference, so it was run first: real processes of 0.4.0, a robot of 64 GB,
and 50 days at 1,000 thaw holes and 4,000 notes a day. `complete_since` stayed 45 days back and `lacks_history` true, although the robot had all 250,000 payloads.

The code showed three more obstacles, which were not measured apart:

- A claim of history needed all of it on the satellite, so every satellite had to carry every demanded valley, and again after 8 days.
- A claim waited until the history was sent, which took half of the uplink.
- A station copied at most 250,000 headers per 16 tiles, and beyond that never claimed them.

## `max_history_s`

It changes what an answer accepts, and never what a claim says. Whoever leaves a header out states a [gap](located-gaps.md) of its kind and time. So nodes may disagree on the setting, and raising it only fails checks.
Senders keep 1/16 more than the setting, for robots whose clocks are behind. Corrections are never obsolete, because a note can correct a thaw hole.

A robot that stays in a valley deletes old notes from blocks whose holes it keeps. The missing notes would break the runs in its requests, at about 24 bytes per block by arithmetic, so it lists them as known.
With 120 days on board, its whole uplink in a pass is 14 KB.

A wrong first decision: a query's `since` and the check's `min_history_s` were capped by the setting. A reviewer, a model, pointed out that a caller who asks for 30 days then passes with 8. Both now count.

## Who carries the history

| Option | By arithmetic | Verdict |
| --- | --- | --- |
| Satellites keep all hazards | The full fleet fills a satellite's table in weeks. | No |
| Join an old claim of history with a new recent one | Unsound when an old capture reaches the archive late, unless stations keep arrival times through restarts and wipes. | No |
| A digest per tile in the claim | Robots often hold more than the station, and the digests then never match. | No |
| The station's aliases in the claim | About 1 MB per station pass | No |
| **The robot's aliases in its demand** | About 10 KB per busy valley, on the way down | Built |

The station sends what the demand does not list, and claims on the condition that the robot still has the rest. The robot checks that against its own index, so no clock or counter is involved.
The first version dropped the whole condition at any deletion, and failed the test in which a robot drives on to its next valley. A deletion is now a gap of that condition.

A robot's table may take 1% of its store. The carriers' 3% would let a flood put 2.5 million entries into one answer.

## Real processes

`benchmark history`, development build, one run each on 3 busy cores. Two equal valleys, one station, and passes of 300 s at 2 Mbit/s with no payload to carry.
The check passed at the third pass, the first that can bring history: the demand goes down after the first, with the satellite of the third.

| Holes a day | Entries | That pass: uplink, downlink | Later passes | Queries: route, `limit` 20, valley | Robot's memory |
| --- | --- | --- | --- | --- | --- |
| 100 | 15,395 | 2.85 MB, 2.80 MB | 0.10 MB, 0.01 MB | 24, 40, 50 ms | 66 MB |
| 1,000 | 153,944 | 29.2 MB, 28.0 MB | 0.94 MB, 0.01 MB | 204, 452, 657 ms | 143 MB |

The second satellite got the same bytes once, before the station had the robot's new demand. These valleys have no scans.

## The uplink

Simulated scaled `field`, seed 11 only, with 8 days for notes. The history is the scenario's own day, 120 times, and every robot starts with none of it.

| Run | Entry recall | Cleared share | Default check passes | Control bytes, stations to satellites |
| --- | --- | --- | --- | --- |
| No history | 0.7514 | 0.757 | | |
| 120 days, `header_history_share` 0.04 | 0.7485 | 0.763 | 0.02 | 1.03 GB |
| **120 days, 0.1** | 0.7448 | 0.763 | 0.08 | 1.55 GB |

0.1 is the larger share that costs under 0.01. The recent claims are unharmed. **But the default check passes at only 8% of the entries:** by arithmetic, a popular valley has 15 MB of history, and the share pays for under 3 MB per entry.
The runs took 36 and 43 CPU minutes, against 3 without history, mostly in the stations' comparisons.

## What to try next

- The summaries of old scans are about 45% of the history's bytes, and no check needs them. They could go last.
- A station does not know which demanded tiles are a robot's next ground, so likely areas compete with it.
- A robot drops a valley's history up to 8 days after leaving it, although it has space.
- A claim's history does not cross a crosslink, and a robot's restart voids its conditions until its next demand has made the trip.

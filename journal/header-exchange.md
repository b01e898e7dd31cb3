# Headers ahead of payloads

## The problem

Entry recall read 0.95 while an answer on `reference` listed 39% of the other robots' thaw holes and notes. One maximum per cell
ranks payloads well, and decides badly what a robot may know. A signed header takes 177 bytes. The fleet makes 760,000 a day, or
135 MB, against 4.8 GB that one robot's passes carry.

## Who carries what

| Option | Estimate | Verdict |
| --- | --- | --- |
| Stations stage headers for each satellite's coming robots, as they do payloads | A satellite passes each catchment seven times a day, so it ends up with nearly everything anyway. Leaving out what the robot has saves about half, and needs its holdings at the station, an hour late. A robot that changes its plan finds satellites unprepared. | Not built |
| **Every satellite carries every recent header** | 4 MB per station pass: 0.7% of a 10 Mbit/s uplink, 27% of a 250 kbit/s one | Built. Its delay is the schedule's. |
| Robots request their forecast's areas | Depends on the prediction, which misses entries without notice | Only in addition |
| **Robots request a disc of 40 km** | About 4 MB a day, or 0.1% of the downlink | Built |

The first two rows are arithmetic, not runs. The thin uplink is where the choice costs: see the table below.

## Saying what a node lacks

| Option | Size with 5 million headers | Verdict |
| --- | --- | --- |
| The set of held headers, as runs | Half of all aliases are scans, so runs average two: about 4 MB | Too large for a pass |
| A digest per tile, then the sets that differ | Robots are where the headers are, so the tiles that differ hold most of them | No gain |
| Digests per time slice | Small, but two round trips, and nodes must expire in step | Not built |
| Blocks that the origin signs once | Also saves 64 bytes a header. An archive of 75d6e7e has no blocks, so the per-header path is needed too. | Not built |
| **Held headers and known scans, as runs** | One run per stream: 6 KB for 400 robots | Built |

Senders name the scans beside each header, in one 64-bit word. That hint holds only under one list of distinct kinds, so each
message carries the list. In the service's test, a pass after 100,000 headers and a restart costs under 2 KB.

The index is per block of 64 aliases, with a bit mask for each zone and kind. An entry per header would take 1.3 GB more in a
simulation of `reference`. Each header has exactly one zone: with several, deleting it for one zone broke the claim of another.

## Completeness

A station could sign a hash per area and time, but a robot's query has any shape, and the hashes would outweigh the headers. So
a claim is passed on by a node that has received all that it covers. Every deletion or omission raises `since` to the date of the
header, which needs no clock.

Random faults found four false claims. Each is now a rule:

| Found by | Cause | Fix |
| --- | --- | --- |
| Reading, after a failed random run | A node never echoed a header to its sender, which could have deleted it and requested anew while the batch was being written | A batch names its sender's request |
| The service's random test | A claim for all of an area's history was dated before the station deleted a header that had no payload | `history_valid_from` |
| The fault search (7 of 300 seeds) | A robot kept its own items with an unknown kind after a manifest added it, and listed them as scans | The store classifies after each change of kinds |
| The service's tests | Headers that a robot stored between its request and the reply waited for the next pass. No claim was false, but the last captures before a pass were late. | They are queued with the reply |

A wrong guess: that the last row caused the 99th percentile of the delay. It stayed at 2,451 s with 60 robots.

## Measurements

Simulated, one run each, with 60 robots, 60 satellites and station uplinks scaled by 0.15, seed 1, on the planner of 75d6e7e.

| Workload | Header recall, off | On | Ceiling | Entry recall, off | On |
| --- | --- | --- | --- | --- | --- |
| `reference` | 0.519 | 0.985 | 0.986 | 0.9581 | 0.9577 |
| `trickle` | 0.364 | 0.984 | 0.986 | 0.698 | 0.686 |
| `outage` | 0.216 | 0.964 | 0.979 | 0.447 | 0.448 |

`reference` then adds 4.1 MB a day to a robot's downlink and 2.4 MB to its uplink. In `outage`, relaying takes 31 MB a day of the
uplink. Simulating costs 14% more processor time.

## Pace

Headers share a stream with offers. Sent at 35% of the published rate, they held the first payload for 21.6 s on a real link
that was ten times slower than published. A link now starts at a quarter of that rate, and at most 4 s of it are unacknowledged.
A window of half that size carried only 57,600 of 100,000 headers in a pass whose acknowledgements took 2 s.

A download budget first charged headers without stopping them. A request now states half of what is left.

## Space

The first quota was a quarter of the reserve: 4,000 headers on a robot with 1 GB. Headers now take up to a tenth of a small store,
from the cache, and at most half of what unsaved payloads leave, so they never cause a refused put.

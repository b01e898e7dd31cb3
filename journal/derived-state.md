# State that a change leaves stale

## Problem

In 75d6e7e a running node and a restarted one could differ for good. Each case was found separately, and all had one cause:
state derived from an input was not derived again when the input changed, or a failure was dropped without a word.

| Case | Now |
| --- | --- |
| A new kind, or a retraction made or undone | One function, `dispatch::fleet`, reloads items of unknown kinds and tells the role to drop what it derived. |
| Intents that together exceeded the size of a forecast were accepted and never requested. | See below. |
| An intent whose write failed stayed in force until the next start. | The request fails, and changes nothing. |
| A silent robot's demand stayed at the stations. | It expires, and is not learned again from a peer. |
| A receiver that failed to store a payload said nothing, and the sender took it for delivered. | It says so, with growing delays, and the sender offers the payload again. |

## Large intents

| Option | Result |
| --- | --- |
| Refuse an intent that does not fit. | The size depends on what the robot holds and on the link, so an intent that fits today may not tomorrow. |
| Split the forecast over several records. | Unbounded work and memory per robot at every station, and nodes of 75d6e7e read only one. |
| Chosen: declared targets first, up to a hard limit; above it, large ones rotate through windows of their tiles. | Every tile is requested in turn, and a small intent at every pass. No format changes. |

A window lasts two cycles, so that a station can load a satellite for it and the satellite can deliver. The limit counts the
bytes that exclude unwanted kinds, one per cell and kind: for a large intent they alone exceed the size of a record.

## Changes that did not reach open links (051559b)

| Change | What stayed stale | Now |
| --- | --- | --- |
| A redrawn area | An intent kept the cells of its declaration, also through restarts. | The daemon declares it again. |
| A first position, a move of 2 km, a clock step, a new plan | The demand and the plans of open links | One function, `refresh_open_links` |
| An added node | Its records, rejected before the manifest arrived, were not announced again on that link. | They are requested again. |

Search seed 703248 has manifest changes on eight nodes, and looked like one more such case. It was not. Robots had been wiped in mid-upload,
and the stations relayed the ranges for ever, as replication. Each took the space of its whole payload on the only satellite that met
two robots, and every offer renewed its protection, so no delivery fitted. A range that has not grown for four cycles is now a spare copy.

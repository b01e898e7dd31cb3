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

# A station that stayed full stopped robots, in two ways

The authors of the [horizons](claim-horizons.md) and of the [pending lists](station-declines-no-header.md), both models, had found these by reading, and had left a failing test for each. Both tests now pass. Neither fault was run on real processes.

**Retired streams.** No state lists the old payloads of a retired stream, and a full station never takes the page after which the next is revived. With over a page waiting, it said `lacks_history` for good, although it had every header.
A stream retires only after an idle cycle, so states that are less than a cycle apart list every payload. A station now stores the time of the last state that it had in full, and the author's count of retired items.
The next state needs no page if it follows within a cycle, or if that count is the same, as after the author's downtime.

Advancing the pages by headers would also cover a full station that was absent for longer. It was not built: the restoration would need a second cursor, and would revive the whole archive for a station that takes none of it.

**The pending list.** Beyond 512 KB, about 4 million scattered aliases, a summary could not name its headers, and every reader had to take them for a gap. By calculation, one full station reaches that in two weeks.
An oversized list now leaves out what another station has receipted, because that station's states account for it. It is recomputed every 30 s.

| Option | Why not |
| --- | --- |
| Ranges in place of bitmaps | A sequence that its robot never uploaded would be a gap for good. |
| Further records for the rest | Exact, but it would send megabytes to every station at each change. |

**Tests.** `full_station_keeps_claiming_after_streams_have_retired_without_it` in the simulator, and `a_list_beyond_the_size_limit_is_no_gap_for_a_reader_that_holds_its_payloads` in `cairn-core`.

# A clock that was ahead made a station's late state count as recent

Found by a tester of [the horizons](../docs/claims.md), a model, by reading and then on real processes.

**Symptom.** One of three stations had a clock that was 3,450 s ahead. Another was cut off, and got the first one's state 57 minutes late, from a satellite.
Its robot then passed a check with `max_age_s` of 400 for five minutes, without three hazards that had been saved just after that state.
With a lead of 3,600 s, the same run was right.

**Cause.** A reader ignored a state's time only while that time was in its future. A delay as long as the lead hides it.

**Fix.** A state has its author's lead over the median of its peers' clocks, which the node already measures for a warning. The reader subtracts it.
Without any peer's reading, only the echo of the reader's own time dates the state.

| Option | Why not |
| --- | --- |
| Date every state by its echo | It needs no clock, but adds a round trip to the age of every claim. Without terrestrial links, that is a cycle or more. |
| Distrust a station once a state of it was in the future | A reader that only hears it late never sees one. |
| Correct the echoes by the reader's lead too | That lead changes with the peers, so an echo could be corrected by the wrong amount. |

**Limit.** A lead that the author shares with half of its peers is not measured. Nor is one that the reader had when it signed the echoed time.

**Test.** `late_state_of_a_station_whose_clock_is_ahead_does_not_count_as_recent` in `cairn-testbed/tests/simulator/claims.rs`.

**Cost.** Two bytes per state.

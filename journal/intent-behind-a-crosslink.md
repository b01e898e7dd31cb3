# No station serves an intent through a crosslink (open)

**Found** by the fault search, once it drew regions: 2 of 400 seeds. Simulated.

**How it showed.** A robot met one satellite, whose only station was revoked. That satellite had a crosslink to another, which met every station once a cycle. The robot declared an area 15 cycles ahead, and never got its one hazard's payload.

**Cause,** by reading: a station loads a satellite for the robots of that satellite's own passes. A crosslink passes on only what its sender happens to hold.

**Not fixed.** It needs a satellite that meets no working station at all. The search's incidents now leave each region a station, so that this does not mask other failures.

**Test.** `intent_is_served_through_a_satellite_that_reaches_stations_only_over_a_crosslink` is expected to fail.

# A station with a slow clock and no links understates ages (open)

Named by the author of [an earlier fix](slow-station-hides-silent-node.md), and shown on real nodes by a tester of it; both are models. A station restarted after 5 hours with its clock 4 hours behind, and gave a dead robot's report the age of 1 hour, as 0.3.0 does. `CairnNodeSilent` takes the lowest age, so it is late by the error.

**Cause.** The station's disk and clock are the same as after a stop of 1 hour with a right clock, so no change of the node can tell the two apart. By reading, a running station also accepts a step back that is smaller than a report's age on arrival, because the correction of a fast clock looks the same.

**Fix.** None has been tried. The rule could compare `cairn_time_seconds` with the clock of Prometheus, on which no rule depends today. Omitting all ages until a first link would hide every silent node when no station has one.

**Test.** tests/cases/slow_station_understates_report_age.py is expected to fail.

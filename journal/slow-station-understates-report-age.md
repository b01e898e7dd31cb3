# A station with a slow clock and no links understates ages

Named by the author of [an earlier fix](slow-station-hides-silent-node.md), and shown on real nodes by a tester of it; both are models. A station restarted after 5 hours with its clock 4 hours behind, and gave a dead robot's report the age of 1 hour, as 0.3.0 does. `CairnNodeSilent` takes the lowest age, so it is late by the error.

**Cause.** The station's disk and clock are the same as after a stop of 1 hour with a right clock, so no change of the node can tell the two apart. By reading, a running station also accepts a step back that is smaller than a report's age on arrival, because the correction of a fast clock looks the same.

**Fix.** Since 0.5.0 the rules use [the robots' releases and Prometheus's clock](alerts-use-releases-and-prometheus-clock.md). Omitting all ages until a first link would hide every silent node when no station has one.

**Test.** tests/cases/slow_station_understates_report_age.py, which checks the alert.

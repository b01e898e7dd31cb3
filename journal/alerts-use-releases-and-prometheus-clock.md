# Alerts use the robots' releases and Prometheus's clock

**Problem.** Two rules derived an event from gauges that no station can compute rightly. [A slow station](slow-station-understates-report-age.md) delayed `CairnNodeSilent` by its error,
and [a split fleet](cut-off-leader-raises-nothing-saved.md) raised `CairnNothingSaved` while one part saved. Each had an expected failure. The work is a model's; the figures are from promtool on written series.

## Time

The rules add to each age how far `cairn_time_seconds` is behind the time of its scrape.

| Option | Result |
| --- | --- |
| A timestamp per report, subtracted from `time()` | The same value, but 470 more series per station, and nothing for stations of 0.4.0. Not built. |
| Prometheus's clock alone | A slow Prometheus would hide every silent node. |
| The later of the two clocks | Chosen. An age can only be too high, and the lowest over the stations decides. |

The same mistake was in three more rules. With a station 4 hours behind, the old rules took its old report as the newest and missed a full disk, and were late for an expiring plan and certificate. They are corrected too.
The age of an archive's check is not: a clock that has always been slow measures it rightly.

A station's report of itself is made at the scrape, so it gets no lag. With it, a cut-off station 4 hours behind raised `CairnNodeSilent` for itself, and another station's older report hid its full disk for hours.
No label names a station's own series, but it is the only one whose age stays 0.

**Cost.** If Prometheus is over 3 hours ahead of all stations, every node looks silent. `CairnClockWrong` then names the stations.

## Progress

A robot releases an observation once any two stations have it, so a release proves saving whatever the stations know of each other.

| Option | Result |
| --- | --- |
| `increase()` of a counter since the robot's start | Rejected by reading. A robot that restarts between passes reports the same count each time, and a station that reconnects shows an old rise as a new one. |
| The counter with the time of its last rise | Chosen. Neither a restart nor a wipe can invent a recent time, and Prometheus remembers the latest. |
| Reporting it only at the usual times | The report of a link's opening precedes the receipts, so a restart loses it. A robot now reports once more after a release, at most every 10 minutes. |
| Releases as the only progress | Fails the existing test of a wiped station: saving old observations again releases nothing. The highest count stays as a second signal. |

For robots of 0.4.0, a backlog that falls between two recent reports is progress, unless the robot now holds less than that backlog, as after a wipe. The old clause about linked stations applies only while such a robot has a backlog.
In two written split fleets, the old rule fired at 48 of 72 steps, and the new one at none. The old rule also missed a real outage behind a refill among linked stations.

It also fired 5 minutes after the first capture that followed 2 idle hours. Observations must now have waited for 2 hours.

**Cost.** One more health record in a pass with a release; the simulator has no driver reports, and does not count it. The alert can be late by the time until a robot's next pass, and a robot that returns after days
and releases old observations defers it once by 2 hours. With only 0.4.0 robots whose backlogs never fall, a split fleet can still raise it:
their series equal those of a refill. That is an expected failure in tests/test_alerts.py, on written series.

A restarted station also dated a stored report from the future at its own start, so a dead robot with a fast clock deferred the alert. No rule can see that, so the station now stores when it received such a report.
On real processes, its age across a restart went from 5,886 s to 0 before the fix, and from 5,885 s to 5,893 s after it. `a_report_from_the_future_keeps_the_time_of_its_arrival_through_restarts` in `cairn-core` replaces an expected failure on the series that the bug gave.

## Time

The rules add to each age how far `cairn_time_seconds` is behind the time of its scrape.

| Option | Result |
| --- | --- |
| A timestamp per report, subtracted from `time()` | The same value, but 470 more series per station, and nothing for stations of 0.4.0. Not built. |
| Prometheus's clock alone | A slow Prometheus would hide every silent node. |
| The later of the two clocks | Chosen. An age can only be too high, and the lowest over the stations decides. |

The same mistake was in three more rules. With a station 4 hours behind, the old rules took its old report as the newest and missed a full disk, and were late for an expiring plan and certificate. They are corrected too.
The age of an archive's check is not: a clock that has always been slow measures it rightly.

A station's report of itself is made at the scrape, so it gets no lag. With it, a cut-off station 4 hours behind raised `CairnNodeSilent` for itself, and another station's older report hid its full disk for hours.
No label names a station's own series, but it is the only one whose age stays 0.

**Cost.** If Prometheus is over 3 hours ahead of all stations, every node looks silent. `CairnClockWrong` then names the stations.

## Progress

A robot releases an observation once any two stations have it, so a release proves saving whatever the stations know of each other.

| Option | Result |
| --- | --- |
| `increase()` of a counter since the robot's start | Rejected by reading. A robot that restarts between passes reports the same count each time, and a station that reconnects shows an old rise as a new one. |
| The counter with the time of its last rise | Chosen. Neither a restart nor a wipe can invent a recent time, and Prometheus remembers the latest. |
| Reporting it only at the usual times | The report of a link's opening precedes the receipts, so a restart loses it. A robot now reports once more after a release, at most every 10 minutes. |
| Releases as the only progress | Fails the existing test of a wiped station: saving old observations again releases nothing. The highest count stays as a second signal. |

For robots of 0.4.0, a backlog that falls between two recent reports is progress, unless the robot now holds less than that backlog, as after a wipe. The old clause about linked stations applies only while such a robot has a backlog.
In two written split fleets, the old rule fired at 48 of 72 steps, and the new one at none. The old rule also missed a real outage behind a refill among linked stations.

It also fired 5 minutes after the first capture that followed 2 idle hours. Observations must now have waited for 2 hours.

**Cost.** One more health record in a pass with a release; the simulator has no driver reports, and does not count it. The alert can be late by the time until a robot's next pass, and a robot that returns after days
and releases old observations defers it once by 2 hours. With only 0.4.0 robots whose backlogs never fall, a split fleet can still raise it:
their series equal those of a refill. And a restarted station dates a stored report from the future at its own start, so a dead robot with a fast clock defers the alert. In the series that equals a robot that
restarts and releases the same count again, so the fix belongs in the station, which would have to store when it received the report. Both are expected failures in tests/test_alerts.py, on written series.

**Tests.** Nine cases at the end of tests/alerts_test.yml, of which eight fail with the old rules. Both expected failures asserted what no station can know, and were replaced:
the script now checks the alert, not the station's gauge, and the split fleet has a robot's reports, without which its series are those of a refill.

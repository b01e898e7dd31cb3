# A cut-off station with a slow clock hid a dead robot

Found by the dashboard tester, a model, on real nodes whose scrapes promtool replayed. A station lost its links, and its clock stepped back a day. A robot then died, and no alert fired in 4.5 hours. After a restart with such a clock, a report of 5 hours before had the age 0.

**Cause.** The rules take each node's lowest age. That station's reports lay in its future, and their ages were raised to 0. A start dates stored reports to itself, and a first contact in the future also had the age 0.

**Fix.** A station measures on the monotonic clock how long it has shown each report. If the age is lower than that, it counts on from the first reading. Never letting an age fall was rejected: the correction of a fast clock would leave nodes looking silent. A station whose own stored report is from after its start omits the stored reports that lie in its future, and a first contact that has not begun gives no age.

**Test.** `a_report_ages_across_a_step_back_of_the_clock_and_follows_a_correction` in cairn-node, and tests/cases/slow_restarted_station_renews_reports.py.

**Cost and limits.** A station that starts without links cannot see a clock error that is smaller than the age of its reports, so [its ages are too low by that error](slow-station-understates-report-age.md). A report that nobody read before the step counts from its first reading.

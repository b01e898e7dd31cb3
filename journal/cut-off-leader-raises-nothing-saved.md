# A cut-off station with the most observations raised a false alert (partly open)

Named by the author of [the rule](refill-hides-nothing-saved.md), and shown with promtool on written series by a tester of the fix; both are models. `CairnNothingSaved` fired while stations that lagged went on saving.

**Cause.** Only a rise of the highest count was progress, and the station with that count received nothing.

**Fix.** A rise of the highest count among the stations that have another's report from the last 2 hours is progress too.

**Test.** Two cases in tests/alerts_test.yml: a cut-off leader, and a refill among linked stations, which must still fire.

**Cost.** While the leader is cut off, copies of old observations among the others count as progress.

**Open.** It still fires if the leader keeps a link to another cut-off station, or until its reports are 2 hours old. Judging each station by those that it hears was rejected, because old reports would let a refill hide the alert.
`test_saving_in_one_part_of_a_split_fleet_raises_no_alert` in tests/test_alerts.py is expected to fail.

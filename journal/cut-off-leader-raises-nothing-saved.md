# A cut-off station with the most observations raised a false alert

Named by the author of [the rule](refill-hides-nothing-saved.md), and shown with promtool on written series by a tester of the fix; both are models. `CairnNothingSaved` fired while stations that lagged went on saving.

**Cause.** Only a rise of the highest count was progress, and the station with that count received nothing.

**Fix.** A rise of the highest count among the stations that have another's report from the last 2 hours is progress too.

**Test.** Two cases in tests/alerts_test.yml: a cut-off leader, and a refill among linked stations, which must still fire.

**Cost.** While the leader is cut off, copies of old observations among the others count as progress.

**Left open then.** It still fired if the leader keeps a link to another cut-off station, or until its reports are 2 hours old. Judging each station by those that it hears was rejected, because old reports would let a refill hide the alert.
Since 0.5.0 the rules use [the robots' releases and Prometheus's clock](alerts-use-releases-and-prometheus-clock.md).

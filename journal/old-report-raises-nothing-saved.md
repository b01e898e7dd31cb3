# A cut-off station's old report raised a critical alert

Found by the dashboard tester, a model, on real nodes whose scrapes promtool replayed. A station was cut off while a robot reported a backlog, which the others then saved. Two idle hours later, `CairnNothingSaved` fired.

**Cause.** Of all rules on reports, only this one did not leave out outdated ones.

**Fix.** It does.

**Test.** "a backlog that only a cut-off station's old report has is not waiting" in tests/alerts_test.yml.

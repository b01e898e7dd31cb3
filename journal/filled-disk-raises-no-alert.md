# A robot whose disk other files had filled raised no alert

Found by the operator tester, a model, on real processes. The robot refused every capture. The station had 0 free bytes of 0, or 110,592 of 110,592.

**Cause.** `CairnDiskFilling` divided by the capacity, which shrinks with the free space.

**Fix.** A report has the nominal capacity, which is that of `storage_bytes`, or of the file system if that is smaller. The rule and the dashboard divide by it. For a node of 0.3.0, the rule at least takes 0 of 0 as full. Two alternatives were rejected. The flag `full` clears with each small put, so the 30 minutes would start again. `storage_bytes` alone would alert for good on a quota that is meant as "the whole disk".

**Cost and limits.** One more field in a report. Prometheus needs the new deploy/alerts.yml.

**Test.** tests/cases/filled_disk_raises_no_alert.py, tests/alerts_test.yml, and `test_a_disk_that_other_files_fill_is_flagged` in tests/test_dashboard_accuracy.py

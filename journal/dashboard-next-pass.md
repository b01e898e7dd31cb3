# "Next pass" on a satellite or robot ignored other contacts

Found by the dashboard tester, a model, in Chromium against real nodes. The column disagreed with a station's page, and did not say why.

**Cause.** Such a node has only its own slice of the plan.

**Fix.** Its column is titled "Next pass with this satellite" or "robot".

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_only_a_station_claims_to_know_all_passes`.

# The dashboard misstated missing bytes and a coming plan

Found by the dashboard tester, a model, in Chromium against real nodes. A station that was catching up gave an exact figure for the bytes not on board. A plan that started in two days was "expired", also in a station's warnings.

**Cause.** `known` is only a lower bound without `as_of`. `plan_expires_at` is null in a gap of over 24 hours, which the page took for the end. The node's own warning said "no further contact", and then when it resumes.

**Fix.** The bytes get "or more". The plan is expired only if no contact is coming, and otherwise the page gives the time until the next pass. A station's warning says what the report shows: that no pass was planned within 24 hours.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_missing_bytes_without_a_claim_are_a_lower_bound` and `test_a_plan_that_has_not_started_is_not_expired`.

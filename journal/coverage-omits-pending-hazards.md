# An area with hazards was grey, as if never observed

Found by the dashboard tester, a model, in Chromium against real nodes. An area whose hazards were all pending, or whose only one lay 11 m inside its edge, had "no observation".

**Cause.** `/v1/coverage` read only payloads, and tested their cells against the cells whose centres lie in the area. A query also reads headers, and tests exact footprints. An area whose captures were all dated in the future was grey too.

**Fix.** `Store::find_newest_capture` reads both tables with the matcher of queries, each key from its latest capture down to the first match. So the time is exact. The description "can be too early" was already outdated, because the index is ordered by capture time. `only_future_captures` names the areas that have observations and no age.

**Cost.** The first request after a start or a new manifest also computes each area's search region, which its first query would have computed.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_an_area_with_a_hazard_is_not_grey`.

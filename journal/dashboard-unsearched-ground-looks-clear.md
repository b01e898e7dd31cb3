# Ground outside a searched view looked clear

Found by the dashboard tester, a model, in Chromium against real nodes. After "Search this view" and two steps of zooming out, other valleys had no hazards, under the title "The map's view".

**Cause.** The query kept its polygon, and the map did not draw it.

**Fix.** The searched ground is outlined, and the title refers to the outline. Querying again at each move was rejected: a wide view is refused as too large, which would close the answer.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_searched_view_stays_outlined`.

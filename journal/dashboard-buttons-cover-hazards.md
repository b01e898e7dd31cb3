# The map's buttons covered hazards

Found by the dashboard tester, a model, in Chromium against real nodes. A hazard in the upper right of a searched view lay under "Search this view".

**Cause.** The buttons and the scale were opaque, and lay on the map.

**Fix.** They have a row of their own.

**Test.** `test_robots_names_and_the_legend_never_cover_a_hazard` in tests/test_dashboard_accuracy.py.

**Cost and limits.** The map is one row lower.

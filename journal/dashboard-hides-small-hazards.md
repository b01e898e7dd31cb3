# Markers and names covered small hazards

Found by the dashboard tester, a model, in Chromium against real nodes. A small hazard at a robot's position or under an area's name was invisible. A polygon of 4 m, 110 m from the position of its put, was a speck of 2 px.

**Cause.** Footprints were drawn below robots and names. The marker that stands in for a small shape took its centre and size from the header's position and radius, which enclose the shape but say nothing of its size. A screenshot of the fix showed that the legend also covered the south end of a fitted area.

**Fix.** All shapes but scans are drawn last. The marker follows the bounds of the shape itself. The legend has a row of its own.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_robots_names_and_the_legend_never_cover_a_hazard` and `test_a_small_polygon_far_from_its_position_has_a_marker`.

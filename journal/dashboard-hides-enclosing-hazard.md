# A pending hazard around the whole view left the map clear

Found by the dashboard tester, a model, in Chromium against real nodes. A pending hazard of radius 2 km around a queried valley coloured no pixel; on the robot that had its payload, it coloured the whole map.

**Cause.** A pending shape had only an outline, which lay outside the view.

**Fix.** A pending hazard has a pale fill. Its colour still tells it from one on board.

**Test.** `test_a_pending_hazard_that_encloses_the_view_colours_it` in tests/test_dashboard_accuracy.py. An older test asserted that the fill was absent, and asserts its opacity instead.

# Hazards far from the survey vanished at the highest zoom

Found by the dashboard tester, a model, in Chromium against real nodes. With areas in Alaska, a hazard in England coloured 132 pixels, and none after the last step of zoom.

**Cause.** The map is one group whose origin is the survey's centre. Chromium painted shapes up to 25 × 2^20 pixels from it, and none from 40 × 2^20 on, which fits a limit of 2^25.

**Fix.** The zoom stops where the view's centre is 2^24 pixels from the origin.

**Test.** `test_a_hazard_far_from_the_areas_is_visible_at_the_highest_zoom` in tests/test_dashboard_accuracy.py.

**Cost.** Ground over 3,300 km from the centre has a lower highest zoom: about a metre per pixel at 17,000 km.

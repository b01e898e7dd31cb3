# Discs were too narrow far from the survey's mean latitude

Found by the dashboard tester, a model, in Chromium against real nodes. With areas at 45° and 71° N, a disc covered 62% of its width on the ground.

**Cause.** The projection is true only at the mean latitude, but radii, line widths and the scale bar used map units in both directions.

**Fix.** Each footprint is drawn in true kilometres at its own latitude and stretched into map units, and the view rescales x for the latitude of its centre. Mercator was rejected, because the API's edges are straight in longitude and latitude, and would have become curves.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_widths_are_true_at_every_latitude`.

# An open dashboard kept a part of the new areas for good

Found by the dashboard tester, a model, in Chromium against real nodes. After `fleet update --areas` over a link of 200 kbit/s, a robot's API had 120 areas and its map 33, without a warning.

**Cause.** The page read the areas once for each `manifest_number`. That number rises with a manifest's first page, and areas travel last.

**Fix.** `/v1/coverage`, which the page polls, has a digest of the areas, and the page reads them again when it changes. Reading them at every refresh would have slowed all refreshes of a large survey.

**Test.** `test_areas_that_arrive_after_the_manifest_number_are_drawn` in tests/test_dashboard_accuracy.py.

**Cost and limits.** A new page reads the areas twice.

# Parts of the dashboard outlived their answer

Found by the dashboard tester, a model, in Chromium against real nodes. The table that a link of a correction opens still said "Superseded by" after the correction was retracted. When the open area was renamed, its shapes stayed in full colour for good.

**Cause.** The linked observation was copied once. A refused query was closed without clearing the map.

**Fix.** The page keeps only the linked id, and resolves it with each answer. One method closes a query and clears all that it drew. Refreshes are numbered, so that a slow response cannot replace a later one.

**Cost.** One more request per refresh while a linked observation is outside the answer.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_linked_observation_follows_retractions` and `test_the_shapes_of_a_renamed_area_are_removed`.

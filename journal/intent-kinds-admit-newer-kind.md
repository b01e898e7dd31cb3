# An intent's `kinds` admitted a kind that the robot had not heard of

**Found** by a tester of the core, a model. A robot whose intent named only `thaw_hole` got the payloads of a kind that was added while
it was out of contact.

**Cause.** A forecast excludes a kind by giving it the highest level, and so only the kinds of the robot's manifest. The first demand of
a pass precedes the new manifest.

**Fix.** A forecast with such an intent says how many kinds the robot has, and its reader excludes the later ones.

**Test.** `a_forecast_for_some_kinds_excludes_those_that_a_newer_manifest_adds`, and `tests/cases/intent_kinds_admit_newer_kind.py`.

**Cost.** Until it has the manifest, such a robot gets no payloads of the new kind through its forecast, also for its other areas.

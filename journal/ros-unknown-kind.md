# A misspelled kind hid the ROS bridge's hazards

Found by a tester (a model), on real processes.

**How it showed.** With `kind: thaw_holes`, five hazards were archived, and were in no answer or mask. Both statuses were OK.

**Cause.** The bridge discarded the node's warning, and never compared its kinds with the manifest.

**Fix.** It compares them at its start and every minute, so `cairn: reports` and the log name the kind before the first message. A put's warnings appear as `TOPIC.last_warning`.

Refusing to start would also lose the other topics, and break a fleet that archives such a kind on purpose. Holding the messages would lose them at the restart that corrects the name.

**Test.** `test_a_kind_that_the_manifest_lacks_is_an_error_before_any_message` in tests/test_ros.py.

**Cost.** One request a minute. A bridge that archives an unlisted kind on purpose now reports an error.

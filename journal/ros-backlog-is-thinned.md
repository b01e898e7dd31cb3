# The ROS bridge thinned the backlog of a pause

Found by a tester (a model), on real processes.

**How it showed.** After a pause of 12 s, 1 or 2 of 8 hazards were stored, with the status OK. They were 1.5 s apart, on a topic with `min_interval_s` 1.

**Cause.** The interval was measured between callbacks, so a backlog counted as a burst.

**Fix.** It is measured between stamps or, where those are absent or equal, between the times of publication. A step of a clock in either direction admits the next message. `TOPIC.thinned_count` counts the omitted ones.

**Test.** `test_min_interval_s_applies_to_capture_times_and_counts_what_it_omits` in tests/test_ros_queue.py.

**Cost.** None. ROS 2 Humble passes no time of publication, so there a backlog without stamps is still thinned, and counted.

# A stop of the ROS bridge cut off a burst

Found by a tester of the fix for lost messages, a model, on real processes.

**How it showed.** After SIGTERM in a burst of 4,000 holes, 2,060 were stored, none was counted as lost, and the exit status was 0.

**Cause.** A stop took messages for 2 s at most. That limit is meant to end a live stream, but it also cut off what the middleware already held.

**Fix.** Before and after those 2 s, the stop takes messages until each queue is empty. If that takes over 60 s, it logs an error and exits with 1.

**Test.** `test_a_stop_takes_every_message_that_the_middleware_holds` in `tests/test_ros.py`.

**Cost.** A stop in a burst takes longer.

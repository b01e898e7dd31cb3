# A stop of the ROS bridge left a paused subscriber with the open mask

Found by the tester of the clients, a model, on real processes. A subscriber that was paused for 8 s while the bridge got SIGTERM kept the open mask for good. After a kill, so did one that was paused for 25 s.

**Cause.** A stop waited `timeout_s` for the acknowledgement, ignored the result, and ended the watchdog. The watchdog's own wait succeeded when the middleware dropped the silent subscriber, after 20 s.

**Fix.** A delivery counts only if the subscribers are still there. Otherwise a stop leaves the watchdog running, which publishes again when they return.

**Test.** `test_the_watchdog_waits_for_a_subscriber_that_is_paused_through_a_stop` in tests/test_ros.py. A first version resumed the subscriber, but Fast DDS once deadlocked in it,
between its announcement timer and the message that the bridge had left. In a separate script, subscribers got the closed mask after pauses of 8, 25 and 40 s.

**Cost and limits.** If a subscriber dies or leaves just as the bridge stops, the watchdog stays for a minute, and a service manager may wait for it. A subscriber that is silent for longer,
or that the middleware had dropped before the stop, keeps its mask; only the stale diagnostics show that.

**Left open until [the mask server](ros-mask-server.md).** A tester of the fix, a model, showed the dropped subscriber on real processes, with a pause from 25 s before the stop. The bridge cannot tell it from one that has exited.
Waiting for every recent subscriber would keep the watchdog for a minute after each ordinary shutdown, and a longer pause would still outlast it.
`test_the_watchdog_waits_for_a_subscriber_that_was_dropped_before_a_stop` was expected to fail.

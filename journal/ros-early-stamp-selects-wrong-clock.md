# A slightly early stamp made the ROS bridge select the wrong clock

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** With a receiver 18 s ahead and a sensor 1.5 s ahead, a hazard was stored 33 m from its capture, with no error. 0.5.0 stored it correctly.

**Cause.** [An age below -1 s excluded a clock](ros-old-message-wrong-clock.md), whatever age the other gave.

**Fix.** A negative age counts as a delay that is four times longer. The least age among the publisher's recent messages selects the clock, so one timely message locates the late ones that follow, also beyond the clocks' difference.
A message that is new by one clock keeps that clock, because a sensor can change its own. Where the evidence is weak or contradicts itself, and the two fixes are over 2 m apart, `cairn: reports` is an error.
A parameter that names a topic's clock would be exact, but it is a new feature, and does not help by default.

**Test.** The last four tests of tests/test_ros_queue.py.

**Cost.** A publisher's first message is attributed correctly up to a delay of 80% of the clocks' difference, in place of the difference less 1 s.

**Open.** A publisher whose messages are all later than that, and a message whose delay equals the difference, get the wrong clock. A test that is expected to fail shows both.

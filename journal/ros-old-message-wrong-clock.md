# An old ROS message was attributed to the wrong clock

Follows [ros-receiver-clock](ros-receiver-clock.md), whose author, a model, noted it by reading.

**How it showed.** In simulation, with a receiver 18 s ahead, a message that it had stamped 12 s ago got the newest fix.

**Cause.** A stamp counted as by the clock whose present was nearer, even if that put the capture in the future. The age also included any pause of the bridge.

**Fix.** A clock by which the message would arrive before its capture is excluded, and the age ends at the publication if a pause has delayed the message.

**Test.** `test_an_old_message_gets_the_fix_of_its_own_clock` in tests/test_ros_queue.py.

**Limit.** A message that is stamped by the leading clock, and published later than the clocks differ, has the stamp and the arrival of a new message by the other clock. Nothing in it tells them apart. A test that is expected to fail shows this.

This rule had [a bug of its own](ros-early-stamp-selects-wrong-clock.md), and is replaced.

# A publisher's change of clock displaced its ROS messages

Found by a tester (a model), on real processes, before the release of 0.6.0.

**How it showed.** With a receiver 18 s ahead, a detector with 1.5 s of latency changed from the receiver's clock to the system's. Its hazards were stored 36 m off, with no error. 0.5.0 stored them correctly.

**Cause.** [The publisher's least age](ros-early-stamp-selects-wrong-clock.md) overrode the message's own estimate unless its age was under 1 s, and the result counted as certain.

**Fix.** If the two estimates differ, the message's own wins if its delay is at most 1 s above the publisher's least. Either result is uncertain, so `cairn: reports` is an error if the two fixes are over 2 m apart.

**Test.** `test_messages_keep_their_fixes_when_their_publisher_changes_its_clock` in `tests/test_ros_queue.py`.

**Cost.** A message by the leading clock that is late by over 80% of the clocks' difference is now reported, although it is usually placed correctly. One whose delay exceeds that difference by about the usual delay gets the wrong clock, and is reported.

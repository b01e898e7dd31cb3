# The ROS bridge signed hazards for the wrong ground

Found by the clients testers, both models, on real processes.

**How it showed.** Messages that waited for the node were stored where the robot was when the node returned, up to 42 m off, and unstamped ones up to 21 s late.
A fix with default values put 14 notes at 0,0. After a lost response, the intent stayed on an abandoned path.

**Cause.** The position and time were read when the put began. Only `STATUS_NO_FIX` was rejected. A failed request counted as not applied.

**Fix.** The callback takes the time, and the fix that is nearest to it from a history. It compares stamps first, and times of arrival if the receiver has another clock. A fix needs
`STATUS_FIX` and a position other than 0,0. The intent is unknown from the start of a request until its response, and each update compares it with the node's, because a paused node can apply
two requests in either order.

**Tests.** In `tests/test_ros.py`: the tests of a message's position, of an unset fix, and of an intent that differs from the path.

**Cost.** A message whose stamp is over `max_fix_age_s` from every fix is refused and reported. Each update makes one more request.

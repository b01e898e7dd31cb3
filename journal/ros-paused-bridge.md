# A pause of the ROS bridge postdated messages without a stamp

Found by a tester of the fix for wrong positions, a model, on real processes.

**How it showed.** After the bridge was paused for 12 s, notes were dated up to 13 s late, and signed up to 26 m off.

**Cause.** The time of arrival was that of the callback, but the messages had waited in the middleware.

**Fix.** The bridge notices its own pauses. A message that was published since the start of a recent one takes the middleware's time of publication, and the fix nearest to that.
Always using that time would trust the clock of another computer.

**Test.** `test_a_message_without_a_stamp_keeps_its_time_through_a_pause_of_the_bridge` in `tests/test_ros.py`.

**Cost.** The fixes of a pause are not kept, so its messages get one from before or after it, or are reported as lost if none is within `max_fix_age_s`. ROS 2 Humble does not pass the time.

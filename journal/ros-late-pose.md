# The ROS bridge did not wait for a message's pose or fix

Found by a tester (a model), on real processes.

**How it showed.** With odometry that arrived 0.3 s after its stamp, 10 of 10 scans were stored for good without a georeference, and the status stayed OK.

**Cause.** The callback searched only the poses and fixes that had arrived.

**Fix.** A message waits until a later pose has arrived, and a fix that is later or within 1 s. The timeout is 5 s without the bridge's own pauses, and `max_fix_age_s` more if there is no fix at all.
Nothing waits for odometry that has never had a publisher. With one, a missing pose is an error of `cairn: reports`.

**What failed.** The subscriptions of fixes and odometry now keep 400 and 2,000 messages, and a delayed fix is dated by its publication. We expected that to keep the poses of a pause, but the middleware did not deliver them to a stopped process:
after a pause of 12 s at 2 m/s, 11 messages lacked a pose, and were up to 12 m off. That is within `max_fix_age_s`, and the missing poses are reported. The depth can help only while the middleware's own threads run.

**Tests.** Those of a pose and a fix in tests/test_ros_queue.py.

**Cost.** A message can be stored up to 5 s later, or up to 15 s behind one without a fix.

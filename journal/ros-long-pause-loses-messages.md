# A long pause of the ROS bridge lost hazards silently

Found by a tester (a model), on real processes.

**How it showed.** A pause of 30 s lost all hazards of that pause. After 12 of about 74 pauses the status stayed OK.

**Cause.** Fast DDS drops a participant that is silent for 20 s, and the bridge relied on the event `message_lost`, which does not always follow a new match.

**Fix.** The bridge's participant has a lease of 120 s, from an XML profile, because rclpy has no setting for it. Gaps in each publisher's sequence numbers count as losses. And any pause above 15 s stays in the status,
because neither shows a loss before a publisher's first or after its last delivered message.

| Lease | Stored of the hazards of a pause, on real processes |
| --- | --- |
| 20 s | None, in 4 of 4 pauses of 30 s |
| 120 s | All, in 80 of 80 pauses of 22 to 31 s, during each of which a third process was killed |

We feared that unequal leases would provoke the [unmatched subscriber](ros-mask-server.md#a-dropped-subscriber-that-was-never-matched-again). None of the 80 showed it.

**Tests.** `test_the_hazards_of_a_pause_beyond_the_default_lease_are_stored` in tests/test_ros.py, and those of a pause and of undelivered messages in tests/test_ros_queue.py.

**Cost.** Publishers keep a killed bridge matched for 120 s, so one with `KEEP_ALL` can block for longer. A pause above 15 s is an error even if nothing was lost. A user's own profile, or another middleware, keeps its lease.

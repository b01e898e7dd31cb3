# The watchdog gave up before the subscriber had its mask

Found by the project's own test of a killed bridge, which failed once under load, and diagnosed by a developer, a model.

**How it showed.** The watchdog logged that it had closed the mask, and the subscriber kept the open one.

**Cause.** The watchdog waited 5 s for any one subscriber, and then exited. Discovery can take longer, and a viewer could stand in for the planner.
With the subscriber paused while a new watchdog starts, the mask stays open every time. Whether the first failure had this cause is not certain: its log
also has two errors of Fast DDS's shared memory, and it never repeated.

**Fix.** Each heartbeat carries the number of the bridge's subscribers. The watchdog waits up to 30 s to discover as many, and 30 s for their acknowledgements.
A watchdog that waits so long can outlast the start of the next bridge, and its closed mask then stayed in force, because the bridge publishes only changes.
So the bridge repeats its mask after 10 s.

**Failed attempts.** Publishing again after the discovery did not help a watchdog that never discovered. Making the test wait for the discovery only hid the window; that is undone.
Trusting a count of 0 failed in 5 of 160 kills within 0.6 s of the first mask, because the last heartbeat preceded the subscriber. The count is now at least 1, and a change is sent at once;
120 of 120 such kills then closed the mask, at a load of over 100 on 32 cores.
Repeating the mask only when the number of the topic's publishers changed failed its test once, probably because the watchdog left before the bridge had discovered it.

**Tests.** `test_the_mask_closes_for_a_subscriber_that_the_watchdog_discovers_late` and `test_the_mask_opens_again_after_the_watchdog_of_an_earlier_bridge` in `tests/test_ros.py`.

**Cost.** After a kill, a watchdog without subscribers lives for 30 s, which can delay a service manager's restart. An unchanged mask is sent every 10 s.
The fix caused two open bugs: [a kill after a hang](ros-busy-watchdog-misses-kill.md), and [a hang of the main thread alone](ros-hung-bridge-replaces-closed-mask.md).

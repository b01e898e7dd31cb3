# A watchdog that waits for a subscriber misses the next kill

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** One of two subscribers does not acknowledge. The bridge hangs for 7 s, resumes, reopens its mask and is killed. The mask was still open 70 s later, in 2 of 2 runs.

**Cause, from the code.** The watchdog that has fired waits up to 30 s for acknowledgements, and reads no heartbeats meanwhile. The bridge starts another only once it has exited. [The longer wait and the repeated mask](ros-watchdog-gives-up.md) opened this window.

**Fix.** The watchdog lives as long as the bridge. It closes the mask after each 5 s without a heartbeat, and waits for subscribers only once its pipe has closed.
The bridge publishes again after an overdue heartbeat. That removes the case of a watchdog that has fired beside a live bridge.

**Test.** `test_the_mask_closes_at_a_kill_after_a_hang_beside_an_unresponsive_subscriber` in `tests/test_ros.py`. Without the fix, the mask was open after 90 s.

**Cost.** By reading: after a hang, a subscriber that starts later gets both publishers' last masks, and may see closed ground until the bridge's next one, at most 10 s later.

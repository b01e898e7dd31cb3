# A subscriber that started during a hang of the ROS bridge got the open mask

Suspected by a tester of the watchdog, and shown on real processes by the tester of the clients; both are models. While the bridge's Python threads hung, two of eight new subscribers had the open mask for 2.2 and 3.6 s.

**Cause.** The middleware of the hung bridge and that of the watchdog each send their last mask to a new subscriber, in any order. The watchdog repeated its own only every 5 s.

**Fix.** It repeats it every 0.2 s during a hang. In the same run, the longest time with the open mask was then 0.15 s.

**Rejected.** ROS offers no order by source time or by ownership. A lifespan on the bridge's mask would need a repeat of up to 4 MB every few seconds, and equal clocks on all hosts. Killing the bridge would lose its waiting messages.

**Test.** `test_the_watchdog_repeats_its_mask_during_a_hang` in tests/test_ros.py.

**Cost.** Five masks of 4 KB a second during a hang.

**Left open until [the mask server](ros-mask-server.md).** Those 0.2 s. Only a single publisher would remove them, so the watchdog would have to relay every mask, and its own hang would then leave the mask open.
`test_a_subscriber_that_starts_during_a_hang_gets_no_open_mask` was expected to fail.

# A bridge whose main thread hangs replaces the watchdog's mask

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** With only the main thread delayed, the mask closed after 5 s, was open from 8 or 9 s to 11 s, and then closed only the ground near the last position, in 2 of 2 runs.

**Cause, from the code.** The mask has its own thread, which [repeats an unchanged mask](ros-watchdog-gives-up.md) after 10 s. The watchdog publishes once and exits.

**Fix.** While the heartbeat is overdue, the mask's thread publishes the same mask as the watchdog. The tester suggested publishing nothing, but a subscriber that starts during the hang
would then get the bridge's last open mask too, in any order.

**Test.** `test_the_mask_stays_closed_while_only_the_main_thread_hangs` in `tests/test_ros.py`, which failed without the fix.

**Cost.** The mask may close after a hang of 4.5 s, half a second earlier.

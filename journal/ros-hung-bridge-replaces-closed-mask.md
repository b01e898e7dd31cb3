# A bridge whose main thread hangs replaces the watchdog's mask (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** With only the main thread delayed, the mask closed after 5 s, was open from 8 or 9 s to 11 s, and then closed only the ground near the last position, in 2 of 2 runs.

**Cause, from the code.** The mask has its own thread, which [repeats an unchanged mask](ros-watchdog-gives-up.md) after 10 s. The watchdog publishes once and exits.

**Fix.** None has been tried. That thread could publish nothing while the main thread's last step is over a few seconds old.

**Test.** None yet.

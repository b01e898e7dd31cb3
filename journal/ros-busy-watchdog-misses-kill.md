# A watchdog that waits for a subscriber misses the next kill (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** One of two subscribers does not acknowledge. The bridge hangs for 7 s, resumes, reopens its mask and is killed. The mask was still open 70 s later, in 2 of 2 runs.

**Cause, from the code.** The watchdog that has fired waits up to 30 s for acknowledgements, and reads no heartbeats meanwhile. The bridge starts another only once it has exited. [The longer wait and the repeated mask](ros-watchdog-gives-up.md) opened this window.

**Fix.** None has been tried. The watchdog could go on reading heartbeats while it waits, and start over when one arrives.

**Test.** None yet.

# The ROS bridge crashed at its exit

Found by a developer, a model, who repeated the project's test of a stop at a load of about 100 on 32 cores.

**How it showed.** In 1 of 18 stops, the bridge had stored every message and then ended with SIGSEGV, so its exit status reported a loss that had not happened.

**Cause.** The fault came after the last Python frame, in a thread other than the main one. The bridge left its threads and its ROS node alive during the interpreter's shutdown.
Which library's thread it was is not known.

**Wrong guess.** A new call to ROS in the mask's thread was blamed first. The crash repeated without it.

**Fix.** The bridge destroys its node, shuts ROS down and exits without the interpreter's shutdown. Its threads cannot be joined, because they may wait for the Cairn node.

**Test.** `test_a_burst_during_a_pause_of_the_node_is_stored_before_the_bridge_stops` in `tests/test_ros.py` checks the exit status, and shows the crash only now and then. With the fix, 56 of 56 runs passed at the same load.

**Cost.** None.

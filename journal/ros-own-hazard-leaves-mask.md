# The robot's own hazard left the ROS mask after its put

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** If the node hung just after a put, the hole had `unverified_cost` until it answered again. By reading, one that the node refused left the mask for good.

**Cause.** The mask had a hazard from the queue until its put returned, and from the answers only later.

**Fix.** The queue hands each stored or refused hazard to the list of known ones, under the same lock that removes it. A stored one is kept under its id, so a correction clears it. A refused one stays for as long as the bridge runs.

**Test.** `test_an_own_hazard_is_closed_until_an_answer_lists_its_correction` in tests/test_ros_mask.py, and `test_the_report_of_a_refused_message_outlasts_later_ones` in tests/test_ros.py.

**Cost.** An outline that is refused for its size closes all of its ground until a restart.

# The ROS bridge took a new claim or manifest for a retraction

Found by a tester (a model), on real processes, before the release of 0.6.0.


**How it showed.** The robot published a hole between passes, and its node restarted with a new disk. After the next pass the hole cost 0.

**Cause.** [A hazard was deleted](ros-failed-check-forgets-hazards.md) if a passing answer omitted it and had a newer claim or manifest. A claim covers only what stations have received, and a manifest may be about anything.

**Fix.** The bridge asks the node for the observation, once for each manifest, and deletes it if the node states its retraction. A node cannot state that of an observation that it does not hold, so requiring it would keep every retracted pending hazard closed.
For those the bridge needs a newer manifest, no omission under an earlier one while the check failed, and that the hazard was not the robot's own on board. A claim no longer counts.

**Test.** `test_a_lost_hazard_outlasts_new_claims_and_manifests_until_the_node_states_its_retraction` in tests/test_ros_mask.py, and `test_the_retraction_of_the_robots_own_hazard_clears_it` in tests/test_ros.py.

**Cost.** A hazard that is lost, and retracted before the node lists it again, stays closed until the bridge restarts.

**Open.** Another robot's hazard that has reached no station still opens if the node loses it and gets a new manifest before the bridge next asks for that ground. A test that is expected to fail shows it. The fix needs an API that states the retraction of any id.

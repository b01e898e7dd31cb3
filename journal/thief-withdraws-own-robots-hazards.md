# A thief's withdrawals of the stolen robot's hazards survived the revocation

Found by a tester (a model) on real processes of 0.5.0. [The earlier fix](revoked-robot-hides-others.md) had left it on purpose.

**How it showed.** A stolen robot withdrew its five saved hazards, with capture times before the theft. After the revocation 0 of 5 were current, and checks passed.

**Cause.** An unconfirmed correction still applied to the same robot's unconfirmed observations, so that a revocation would not bring back what the robot had rightly corrected. That weighed a detour above a hidden hole.

**Fix.** An unconfirmed correction supersedes nothing. That deletes the scope of a correction, and the lookup of each predecessor's stream. An exception for scans was not kept: an unconfirmed scan covers nothing either way.

The digest of the unconfirmed robots has changed, so no claim crosses a link with 0.5.0 while there is one. A robot of that release would otherwise pass its check under an upgraded station's claim.

**Tests.** `marks_of_a_revoked_robot_apply_only_if_confirmed` in the store, `tests/cases/revoked_robot_hides_others.py`, and the test of [the import](import-revives-stolen-robot.md), whose thief withdraws a hazard of its own robot. The first two had asserted the old behaviour.

**Cost.** What a revoked robot had rightly corrected is current again until `fleet confirm`. During the upgrade of a fleet with an unconfirmed robot, a robot's checks pass only once it and the nodes before it run the same release.

# A failed check of the ROS bridge reopened a known hazard

Found by a tester (a model), on real processes.

**How it showed.** A robot filled up with its own scans between passes, so its node deleted headers. The check failed, and a hole on the track got cost 0, on the only open ground. A lost index or a new disk did the same.

**Cause.** Every answer that was not truncated replaced the mask's hazards, also one that had failed its check. The mask of the path and the one around the robot each had their own list, and each forgot whatever left its extent.

**Fix.** One list serves both masks, for as long as the bridge runs. A hazard leaves it only on evidence:

| Evidence | Why it suffices |
| --- | --- |
| An answer lists it as superseded. A default answer omits it once the correction is on board, so an omission causes a second query with `select: "all"`. | That is a statement about the hazard, whether or not the check passes. |
| An answer for its ground passes the check and omits it, the claim's history includes its capture, and the claim or the manifest is newer than its last listing | Nothing else shows a retraction. |

Trusting any passing answer would not do: with `min_history_s` a check passes after old headers are deleted, and a claim of an hour ago says nothing about a header that came later.
Always asking for `all` would list every chain of corrections each second.

The same mistake was in two more places, by reading. The robot's own hazards were in no mask while they waited for a full or silent node; now they are drawn from the queue.
And a redrawing of the terrain grid opened steep ground whose tile the node had lost; now such cells stay closed until the map's check passes.

**Tests.** tests/test_ros_mask.py, whose seeded test loses headers, fails queries, corrects, retracts and moves. `test_the_mask_has_a_hazard_that_waits_for_the_node` in tests/test_ros.py.

**Cost.** A retraction clears no cell while the check fails. One more query per check while the node lacks a known hazard. The memory grows with the hazards that the bridge has seen, and a restart forgets them, with the track.

The evidence for a retraction [did not suffice](ros-claim-counts-as-retraction.md), and is replaced.

# The ROS bridge discarded messages at errors that pass

Found by a tester (a model), on real processes.

**How it showed.** While the node's writes failed for 3 s, 20 of 20 hazards were discarded after one attempt each. A hole with 72 vertices, or with crossing edges, was refused, and its ground kept cost 0.

**Cause.** The bridge had a list of the statuses to retry, and took every other error for a refusal. It also took the refusal of one footprint for that of the message.

**Fix.** Only status 400 or 413 discards a message, and a 400 that names no field only at the third time, because a stalled request gets it too. After any other error the message moves to the end of the queue, so that it blocks no other.
A polygon is offered as it is, then simplified outward, then as a disc. The last also serves a fleet that has not enabled footprints.

**Tests.** tests/test_ros_queue.py, and `test_a_detailed_crossing_or_degenerate_outline_is_stored` in tests/test_ros.py. Two tests there got their refusals from the vertex count, and now get them from the outline's size.

**Cost.** With a wrong token, messages fill the queue before they are lost. After an error they can be stored in another order. An invalid polygon becomes its convex hull.

# A station offered a robot the same declined payloads for a whole pass

Found by the fault search, in the simulator: scenario 9400426, which kept promise 4 under 0.3.0. Two developers, both models, traced it independently.

**Symptom.** A robot with free space got no payload in three passes of 94 s, although the station had some for its intent.

**Cause.** A sender counts a payload as held once the peer has answered its last range, if it has the whole payload itself. It looked that up in a set that lacks a station's retired streams.
The robot declined several large payloads of such streams. They filled the next plan again, every 5 s, and left out those that the robot would have taken.

**Fix.** A payload of a retired stream counts as whole.

**Cost.** None.

**Test.** `retired_payload_whose_ranges_a_robot_has_declined_is_not_offered_again`, in `cairn-core/src/tests/combined_faults/retired_receipts.rs`.
Nine more scenarios of 10,000 had missed promise 4 towards a robot. They keep it with this fix and [that for overlapping passes](second-pass-idles-on-small-robot.md), and were not traced.

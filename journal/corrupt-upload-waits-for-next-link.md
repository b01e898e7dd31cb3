# An upload that a satellite found corrupt was not repeated on the open link

**Found** by a tester, a model, in the [independent tests of the multicast](multicast-daemon.md#independent-tests).

**Symptom.** Every payload on a satellite's disk was damaged, and it did not fetch them again within 100 s, although its links stayed open.

**A wrong guess.** We first suspected a station's cached scores, which drop what a satellite carries. But in two simulated variants, a station reloaded 15 damaged payloads for a declared area within 11 s of the damage.

**Cause.** Lost custody only changed the satellite's `custody_id`, which a robot reads at the start of its next link. Until then, the origin's lease stood. The tester's script was not kept, but the multicast's tests have no station, and a robot as the source.

| Option | Result |
| --- | --- |
| Send the new id on the open links | Rejected: one corrupt payload would void the leases of every linked robot, whose intact uploads would then go to the next satellite too. |
| **Send `Unstored` to a linked origin, which lets that satellite's lease of those payloads lapse** | Chosen. The message exists. A robot of 0.4.0 keeps the lease, as before. |

With real processes, one run each, ten damaged uploads were back after 4.8 s, and with 0e2c4a62 not after 40 s.

**Test.** `robot_repeats_on_the_open_link_the_uploads_that_a_satellite_finds_corrupt`, in `cairn-testbed/tests/simulator/faults.rs`.

# A station with a new disk admits a robot that was revoked before

Found by a tester of the fix for [refused peers](refused-peer-has-later-manifest.md), a model, on real processes. Release 0.3.0 refuses this robot, and with it every later node in service. Fixed as far as is possible.

**How it showed.** A station had a new disk and the bundle of its enrolment. A robot that had been enrolled and revoked since then dialed it first, and its put was stored and listed.

**Cause.** The robot's bundle has a signed page that admits it, and the station has no later one.

**Fix.** A robot that was revoked before it ever was in service [is refused](unpublished-robot-enrols-itself.md), which was the tester's case.

**What no design avoids.** Take two histories in which a robot is in service and then out of contact, and a station gets a new disk and its old bundle. In one, the operator has revoked the robot meanwhile.
The station's files and the robot's files are the same in both, and so is all that they can exchange. The station must admit the robot in the other history, where it may be the only source of the manifest and of the last copies. So it admits it in both.
Every release likewise admits a revoked robot that the station's bundle lists. `received.records`, or a current `manifest.records` in the bundle, prevents it.

**How the error ends.** A station lists no archive until it has compared state with every other, and that comparison waits for the manifest's pages. The revocation then closes the link, and the captures after the cutoff leave all answers and stay archived.

**What the answer says.** It states the node's `manifest_number`, and [no claim counts](claims-need-their-manifest.md) under a manifest that is older than the claim's.

**Tests.** `tests/cases/new_disk_admits_later_revoked_robot.py`. In `cairn/tests/operator/admission.rs`: `lost_revocation_ends_the_link_and_hides_the_captures_once_it_arrives`, and
`station_that_has_lost_a_revocation_states_its_old_manifest_and_makes_no_claim`, which replaces a test that required the impossible refusal.

# A station with a new disk admits a robot that was revoked before

Found by a tester of the fix for [refused peers](refused-peer-has-later-manifest.md), a model, on real processes. Release 0.3.0 refuses this robot, and with it every later node in service. Not fixed.

**How it showed.** A station had a new disk and the bundle of its enrolment. A robot that had been enrolled and revoked since then dialed it first, and its put was stored and listed.

**Cause.** The robot's bundle has a signed page that admits it, and the station has no later one.

**Why it stays.** The station's files and the robot's messages are the same whether or not the revocation exists, so any rule that refuses this robot also refuses one in service.
Taking such pages only from satellites and stations would leave a station that only later robots reach without any link, which is worse. A robot that the station's bundle lists is admitted likewise, in every release.
The link ends, and the cutoff applies, when the revocation arrives. `received.records`, or a current `manifest.records` in the bundle, prevents it.

**Test.** `tests/cases/new_disk_admits_later_revoked_robot.py`, which is expected to fail.

# One station's superseded key stopped all saving

Found by a tester of the fix for [claims that travelled ahead of their manifest](claims-ahead-of-manifest.md), a model, on real processes. That fix caused it, and no release has it.

**How it showed.** One of three stations got a new key while a robot was away, and a manifest from an old backup then entered the fleet. All three stations held the robot's next observation, but in five cycles of contact it never counted as saved, and the robot had no warning.

**Cause.** A node accepts no receipt on a link whose peer has sent a station's incarnations record that it cannot verify, and waits for the key. The key was only in a superseded page, and those did not travel.

**Fix.** [Superseded pages travel](superseded-page-does-not-spread.md). Counting the other stations' receipts without the key would not be safe, because the unverified record may void a receipt that the robot already has.

**Test.** `tests/cases/superseded_key_stops_all_saving.py`.

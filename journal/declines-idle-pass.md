# A robot with free space declined all that a pass offered

Found by the fault search, in the simulator. The fix for [payloads that captures evict](captures-evict-intents-payloads.md) caused it.

**Symptom.** In the scenarios of seeds 9400598 and 9402163, a robot with over a fifth of its capacity free got no payload for 95 and 100 s, although the station had one for its intent.

**Cause.** The robot declined what its captures had evicted. In 9400598, the station [offered the same declined payloads in every plan](retired-ranges-fill-every-plan.md), and nothing else.
9402163 was not traced, and 9402327 had [another cause](second-pass-idles-on-small-robot.md).

**A wrong fix.** The robot first declined only while it was over nine tenths full. After a query, a put frees 16 MiB and a sixteenth of the capacity for the next ones, so a robot
of up to about 450 MB filled that space again in each cycle. A tester, a model, saw one of 200 MB download 21 MB again per cycle on real processes.

**Fix.** With the station's plans repaired, the robot again declines what its captures have evicted, whatever space is free.
In the simulator, 1,003 scenarios with those three keep promise 4. On real processes, robots of 20 and 200 MB repeat no download.

**Test.** `robot_downloads_nothing_that_its_next_captures_would_evict_again` in `cairn-core/src/tests/eviction/captures.rs`, with and without a query.

**Cost.** A station of release 0.3.0 still has that fault, so its pass with such a robot can stay idle.

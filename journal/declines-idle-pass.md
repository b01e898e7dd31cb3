# A robot with free space declined all that a pass offered

Found by the fault search, in the simulator. The fix for [payloads that captures evict](captures-evict-intents-payloads.md) caused it.

**Symptom.** In the scenarios of seeds 9400598 and 9402163, a robot with over a fifth of its capacity free got no payload for 95 and 100 s, although the station had one for its intent.

**Cause.** The robot declined what its captures had evicted, however much space was free. A sender counts a declined payload as held. In the traces, the station offered a run of
those and nothing that the robot took. A later trace found [why a plan can end there](retired-ranges-fill-every-plan.md).

**Fix.** A robot declines only while it is full.

**Test.** `robot_with_over_a_tenth_free_takes_evicted_payloads_until_it_is_full` in `cairn-core/src/tests/eviction/captures.rs`. Both scenarios keep promise 4.

**Cost, and what stays open.** After a query, a put frees 16 MiB or a quarter of the capacity for the next ones. On a robot of under about 170 MB that is over a tenth, so it fills
that space again in each cycle: `small_queried_robot_downloads_nothing_that_its_next_captures_would_evict_again` is expected to fail.
The scenario of seed 9402327 had [another cause](second-pass-idles-on-small-robot.md).

A later tester, a model, saw a robot of 200 MB download 21 MB again in each cycle, in 2 of 2 runs on real processes; one of 400 MB passed. By reading, the bound on the affected size is about 450 MB.

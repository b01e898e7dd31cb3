# The second of two overlapping passes idles on a small robot (open)

Found by a developer, a model, in the simulator, when 3,000 scenarios were compared before and after [the change of repeated downloads](captures-evict-intents-payloads.md). Scenario 9402327 kept promise 4 before it.

**How it showed.** A robot of 25 MB was receiving from one satellite when another's pass began. The second sent nothing for 65 s, until the first pass ended. Its first payload was one that the first satellite had just sent.

**Cause.** Not established. The first link's grants may hold the free space, or the robot may decline all of the second's plan. The same symptom in three other scenarios ended when robots declined evicted payloads only while full.

**Fix.** None has been tried.

**Test.** `second_of_two_overlapping_passes_starts_in_time_on_a_small_robot` is expected to fail.

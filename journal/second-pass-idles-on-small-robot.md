# The second of two overlapping passes idled on a small robot

Found by a developer, a model, in the simulator, when 3,000 scenarios were compared before and after [the change of repeated downloads](captures-evict-intents-payloads.md). Scenario 9402327 kept promise 4 before it.

**How it showed.** A robot of 25 MB was receiving from one satellite when another's pass began. The second sent nothing for 65 s, until the first pass ended.

**Cause.** After two stations' losses, a robot's grants may take only half of its space. The first link had a grant of 11 MB that its pass could not finish, so the robot refused every offer of the second, beside 1.9 MB of free space.
A robot already cancelled another link's stalled download for a first payload, but only for lack of space, and not for that limit.

**Fix.** It also does so at that limit, and takes the largest of the latest grants. It cancels nothing for a payload that it would decline.

**Cost.** The cancelled download, which had waited for 6 s or more, does not arrive in that pass.

**Test.** `first_delivery_of_a_link_takes_the_share_of_another_links_stalled_grant_after_two_losses`, in `cairn-core/src/tests/eviction/last_copies.rs`.

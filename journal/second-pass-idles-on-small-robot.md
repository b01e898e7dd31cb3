# The second of two overlapping passes idles on a small robot

Found by a developer, a model, in the simulator, when 3,000 scenarios were compared before and after [the change of repeated downloads](captures-evict-intents-payloads.md). Scenario 9402327 kept promise 4 before it.

**How it showed.** A robot of 25 MB was receiving from one satellite when another's pass began. The second sent nothing for 65 s, until the first pass ended.

**Cause.** After two stations' losses, a robot's grants may take only half of its space. The first link had a grant of 11 MB that its pass could not finish, so the robot refused every offer of the second, beside 1.9 MB of free space.
A robot already cancelled another link's stalled download for a first payload, but only for lack of space, and not for that limit.

**Fix.** At that limit it cancels the largest download, if that has had no grant for 6 s. It cancels nothing for a payload that it would decline.

**Cost.** The cancelled download, which had waited for 6 s or more, does not arrive in that pass.

**A failed attempt.** Cancelling the latest stalled grant took small downloads one by one, while a large one in progress kept the limit exceeded.

**A large download in progress** is not cancelled, because the robot would lose its ranges at every overlap. It so kept the limit exceeded, and a third pass waited for 25 s at 2 of 21 run seeds.
Which seeds those were changed with unrelated commits. At the scenario's own seed, the download had 11 MB, and the limit was about 12 MB.

**Second fix.** The limit lets the last grant exceed it. A link that has been open for 6 s and has no grant now gets the space that it would have had if the largest download had been granted last.
Its payloads must fit that space whole, so downloads still take at most half of the space plus one payload. Granting each link one payload beyond the limit would take the space of captures, and was not tried.

| Simulated, at the scenario's run seed and at 1 to 20 | Before | After |
| --- | --- | --- |
| Runs that break promise 4 | 2 | 0 |
| Longest wait for a first payload | 25.0 s | 10.3 s |

"Before" is a build from a few commits earlier. A link still waits if each payload that it offers exceeds that space.

**Tests.** The second fix has `second_pass_gets_a_payload_within_20_seconds_beside_a_large_download_after_two_losses`, which failed before it, and
`idle_link_gets_no_payload_that_exceeds_the_limit_on_downloads_without_the_largest_download`. The first has `limit_on_downloads_cancels_only_the_largest_grant_and_only_once_it_has_stalled`, and
`first_delivery_of_a_link_takes_the_share_of_another_links_stalled_grant_after_two_losses`, in `cairn-core/src/tests/eviction/last_copies.rs`.

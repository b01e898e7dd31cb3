# The checker asserts the invariant of claims

**Problem.** On real processes of 0.5.0, testers (models) made checks pass without a saved hazard in seventeen ways, while 10,000 search seeds had shown none. A design review (a model) found why:
the checker compared a claim only with what its own station held, and the search drew at most four stations, no enrolment, and few entries.

## The rule

`run/saved_hazards.rs` states it. Each part needed a fact that a run did not have:

| Part | Options | Choice |
| --- | --- | --- |
| When a hazard is saved | `saved_s`, the second station's write; or two receipts of present disks at one time | Receipts. A new station stores what it may not sign, and `saved_s` also counts a copy that was wiped before the second was written. The simulator records what each station signs. A cluster's logs have no receipts, so there a write stands for one. |
| "Rolled back unnoticed" | Excuse every rollback; or model which records could reveal it; or ask the station | Ask it: a rollback is noticed once the status names the station itself as unheard. Excusing all would hide a repair that ends early, and a model would restate the core. A core that never notices passes this rule, but not those of custody. |
| "No station has its header" | At the answer; or at any time since it was saved | Any time, because a satellite can bring back what every station had lost. The hazard then counts again once it is saved anew. |
| A shared lead | Excuse every lead of a holder; or only what a peer shares | The smaller of the holder's lead and a peer's, and only for states that the holder could sign while it had that lead. |
| Named stations | Trust the list; or bound it | A claim that names more than `max_unheard_stations` gets no excuse. |

## The search

More stations in the existing fleets would have changed every seed, and their heavy loads would cost several CPU seconds each. So two seeds in five draw another fleet, from a random stream of their own:
2 to 12 stations in two or three regions, small hazards, an entry every third of a cycle, and one or two partitions that hide deaths, wipes, rollbacks, wrong clocks, enrolments and revocations.
A seed takes 1.1 CPU seconds. The seeds that the tests ran before are unchanged.

Manifests could have spread over the simulated links. A fault that delays them is simpler, and also produces delays that links would not.

## On the core of 0.5.0

All simulated.

| Seeds | With a false claim |
| --- | --- |
| 300 of the earlier fleets, without stressors | 2 |
| 400 of the new fleets | 104 |
| The same, if a claim's `complete_delay_s` is allowed for | 22 |

So the rule alone would have found little: the earlier fleets have three entries per robot, and seldom separate their stations. Six more of the 400 broke only other rules: they claimed although too many stations had to be unheard, or starved [an intent behind a crosslink](intent-behind-a-crosslink.md).

## On the new horizons

1,600 unused seeds, with all stressors, had no false claim. Five stalled because [a restarting satellite carried no state](restarting-satellite-carries-no-state.md), and one replicated late.
Nor had 1,700 seeds on two earlier drafts. They showed that a station which awaits admission beside a dead one keeps others catching up, which the search now expects.

**Tests.** `tests/scenarios/claims.rs` has each exception beside the nearest history that it does not excuse. Two planted defects, which hide the unheard stations or allow one too many, break this rule and no other.

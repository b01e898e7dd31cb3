# New uploads filled a satellite that last copies needed

A reviewer of the checker, a model, saw regression scenario 141123 lose a saved observation after an [unheard station began to count as a loss](one-loss-hides-another.md). It had never been released. All figures are simulated.

**Cause.** Every upload that arrived while a station recovered beside an unheard one became a copy at risk, and stayed so until two stations had it. With one station running, the satellite could never drop it,
although its origin and that station both held it. It then refused the only copy of a saved observation through two passes, and that robot lost its disk.

**Fix.** On a satellite, a copy that only this presumption has put at risk is decided anew at each review, so the recovering station's receipt ends it. After a restart it stays at risk, which is the safe side.
Robots keep the earlier rule, because their limit of downloads counts those copies.

| Build | Failures at run seeds 1 to 40 and 141123 |
| --- | --- |
| Before the new protection | 0 |
| With it | 8 |
| Ignoring the marks in offers | 2 |
| Ignoring unheard stations | 0 |
| **The fix** | **0** |

An unrelated change of timing made the scenario pass again at its own seed without the fix, which is why the failures were counted over many.

**Test.** `silent_remaining_station_causes_no_violation_at_any_run_seed` now runs 24 seeds in place of 8. Seeds 9, 13 and 21 failed.

**Lead, not followed.** In the failing run, stations relayed the first 64 KB of the lost payload at many passes until the run ended.

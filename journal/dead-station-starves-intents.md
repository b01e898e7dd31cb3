# Small satellites serve no intent while a station stays dead

**Open.** Found by the fault search, in the simulator: seeds 233, 244 and 316 of `--stressors permanent-faults,combined-faults`.

**How it showed.** In seed 244, two of four stations are dead for good. The only satellite of three robots, with 39 MB, stores nothing after cycle 8, and their intents lack archived observations 70 cycles later.

**Cause,** by reading only. Spare copies for a station that is probably down make a satellite count as relaying. `Protection::review_cache` then protects all that any unrevoked station lacks,
which for a dead one is the whole cache, and no delivery displaces that. The rule of promise 4 for loading excuses the same space, so only the search's rule for starved intents reports it.

**Not tried.** Leaving out the stations that relay requests name, but not as running. That trades against rule B after long outages, and would need the searches for lost last copies again.

**Test.** `small_satellites_serve_intents_while_a_station_stays_dead`, which is expected to fail.

# Small satellites served no intent while a station stayed dead

**Found** by the fault search, in the simulator: seeds 233, 244 and 316 of `--stressors permanent-faults,combined-faults`.

**How it showed.** In seed 244, two of four stations are dead for good. The only satellite of three robots, with 39 MB, stored nothing after cycle 8, and their intents lacked archived observations 70 cycles later.
With [its sibling](full-station-starves-relays.md), this caused 10 of the 22 failures in seeds 7100000 to 7109999. In some, saved observations never reached the running stations.

**Cause.** Spare copies for a station that is probably down make a satellite count as relaying. `Protection::review_cache` then protected all that any unrevoked station lacked,
which for a dead one is the whole cache. No delivery displaces that, and the oldest needed copies outrank all later ones.

**Fix.** A satellite protects a copy only for a station that can take it. One whose health record is over 8 cycles old can take nothing, unless every station's is: then the satellite's own links or clock may be the cause.

**Two bugs of the first form,** which a tester of the fix, a model, found. A running station whose planned gap was over 8 cycles counted as dead, and got 2 of its 10 copies (`tests/cases/rarely_met_station_counts_as_dead.py`).
Silence therefore does not count before a coming pass, unless one was planned in the last 4 cycles. Counting from the first pass after the record failed the same script, probably because a pass need not bring a new record.
And a station that could take nothing counted as a holder, so after a loss, copies with two receipts did not go last
(`upload_after_a_loss_evicts_a_needed_copy_with_three_receipts_before_one_with_two`).

**Rejected.** Leaving out the stations that relay requests do not name as running. A station counts as down as soon as its terrestrial link is silent, so every short outage would have ended the protection.

**Cost.** After an outage of over 8 cycles, a small satellite may have replaced copies that it could have delivered in its first pass, and the other stations must load them again.
Copies at risk and custody have their own protection, which is unchanged. On seeds 7200000 to 7200999 of `--stressors permanent-faults,combined-faults,full-disk`, failures fell from 6 to 1, and 143 saved observations ended without a copy both before and after.

**Tests.** `small_satellites_serve_intents_while_a_station_stays_dead`, and `forty_seeds_with_endless_faults_have_no_violation`, which had to excuse starved intents.

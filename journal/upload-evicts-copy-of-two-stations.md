# An upload evicted a copy that two stations held, and spared those that three held

Found by the comparison of 3,000 scenarios (seed 9401105), and traced by a developer, a model. All figures are simulated.

**How it showed.** An observation of 11 MB was saved at two of four stations. One of them loaded it onto a satellite, which evicted it 5 s later for a robot's upload. Both stations were wiped, and no copy was left.
The observation is also lost in 0.3.0, whose checker reports that as lateness.

**Cause.** An upload takes the largest needed copy first, which suits the deadline of promise 5, and ignores how many stations hold it. The satellite knew of a third station's wipe.
It had not heard that one of the two holders was wiped too, so the copy was not at risk.

**Fix.** While a satellite knows of a loss, an upload takes the needed copies with at most two receipts last. The observation then reaches every station.

| 31 scenarios with losses, run seeds 1 to 6 | Lost | Never saved | Runs late by rule A, rule B |
| --- | --- | --- | --- |
| Before | 1,781 | 2,898 | 19, 1 |
| The fix | 1,761 (paired standard error 8) | 2,896 | 18, 1 |
| The same without a known loss too | 1,763 | 2,896 | 19, 1 |
| Copies with one receipt after those with two | 1,764 | 2,907 | 19, 1 |

The gain is small, and nearly all of it is in 5000369. At five of those six run seeds, 9401105 still loses an observation.
At run seed 1 it is the same one: the station's further load fills most of the satellite with smaller copies that have no more receipts.

**Test.** `upload_after_a_loss_evicts_a_needed_copy_with_three_receipts_before_one_with_two`, in `cairn-core/src/tests/eviction/last_copies/uploads.rs`.

**Cost.** After a loss, a copy that three stations hold can reach the fourth later.

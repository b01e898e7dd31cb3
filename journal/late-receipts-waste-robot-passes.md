# Receipts that a satellite applies late waste a robot's pass

All figures are simulated, one run each.

**How it showed.** Without terrestrial links and without any fault, a few dozen observations broke rule B: 13 on seed 90417 of `no-backbone` with 0.4.0, and 21 later. Each had a route through one robot's uplink, which was full.

**Finding it.** A full run takes 55 CPU minutes. A quarter of the robots and rates for 26 hours (`--robots 25 --feeder-down-mbps 150 --feeder-up-mbps 75`, seed 1) takes seven, and had 31 late by the same pattern.
The count of late observations is too coarse to guide anything, so we counted the robots' passes that had room. From the second cycle to the fourteenth, two of 1,114 had.

In the one that mattered, the robot relayed 56 MB. The satellite could have known from the pass's first seconds that every station had 17 MB of them, by receipts whose route led through that same robot.

**Cause.** A hub compared receipts with its holdings once per 20 ms for each needed copy, up to every 300 s, which is a whole pass. New receipts also waited up to 120 s for an announcement at each hop.
Both periods had been chosen for CPU time. But only ranking a robot's stock is expensive, and reading the receipts is not.

**Fix.** While there is a relay target, each link announces receipts when the ledger's generation has changed, and a hub then recomputes what all targets have, and cancels its requests for that.
The period is 5 ms for each receipt, and at least 5 s. The two parts were not measured apart.

| | Late | Passes with room | Relayed bytes that some station lacked, in the worst cycle | Entry recall |
| --- | --- | --- | --- | --- |
| Before | 31 | 2 | 0.38 | 0.9543 |
| **The fix** | 0 | 0 | 0.45 | 0.9533 |
| (Not kept: that, and a request's lag falls by the request's age) | 0 | 0 | 0.68 | 0.9533 |

At full size, seed 90417 then has none late, and an entry recall of 0.959, as before.

**Wrong guesses.** We had blamed the copies for neighbours, which take 3% of the uplinks, and then the best age. That does rise too far once a day, from 1.6 to 2.4 cycles, on the news of a lag that has ended. It makes the copies of that cycle
less useful, but rule B counts them while no receipt could have arrived. The last row halves that waste. It also lowers the best age beside slow terrestrial links, where lags grow, and we did not run `slow-backbone` with it.

**CPU time.** The quarter went from 386 to 421 s, on a loaded machine. Separately, a station found each holding's booked arrivals again for every history and station, which was 35 to 40% of a full-size profile. It now does that once per plan, with the same result.

**Test.** `busy_hub_cancels_its_request_and_tells_the_robot_within_seconds_of_a_receipt`.

# Two large uploads displace each other on a small satellite for ever (open)

**Found** by the fault search, in the simulator: seed 7300172.

**How it showed.** One station is full, one satellite is dead, and another has no downlink. The only route to a second station is a satellite of 18 MB.
Two robots each have an observation of 11 MB. In every cycle they upload 4 and 9 MB to that satellite again, and after 100 cycles neither is saved. Both stay on their robots.

**Cause,** from the transfers alone. A partial payload takes the space of the whole, so the satellite holds one of the two at a time, and neither's ranges reach the second station before the other takes that space.

**Not tried.** No fix has been tried.

**Test.** `large_observations_cross_a_satellite_that_has_space_for_only_one`, which is expected to fail.

# A step back of the clock extended a dead satellite's lease

A model found it by reading, and showed it in the state machine. It was not run on real processes.

**How it showed.** A satellite renewed a lease for ten cycles and died, and the robot's clock stepped back by ten cycles. The upload was repeated after 11 cycles instead of 1.

**Cause.** A lease counts as postdated if it began in the future. A renewed lease keeps its first start, which such a step does not reach.

**Fix.** A lease also stores the time of its last renewal, and is postdated if that lies more than a cycle ahead.

**Test.** `step_back_of_the_clock_does_not_extend_the_lease_of_a_dead_satellite`.

**Cost.** One more field in a stored lease.

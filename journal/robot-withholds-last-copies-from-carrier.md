# A robot kept its last copies from a robot that could carry them

**Found** by [the fault search](fault-search.md), in the simulator: seed 105934 broke rule B of promise 5 at 6 of 6 run seeds.

**Symptom.** Two stations and both satellites had been wiped, and one robot held the last copies. Its own satellite was down. It met another robot for 110 s, and sent nothing.

**Cause.** Robots exchanged copies for stations only if one had been stranded for a cycle, or a station had requested relays. These stations had terrestrial links.

**Fix.** A robot hands its copies at risk to any robot that offers to carry. Its other custody stays until it is stranded.

**Cost.** After a loss, these copies take an encounter's air time, and up to a quarter of the carrier's store.

**Test.** `robot_that_is_not_stranded_hands_a_carrier_only_its_copies_at_risk`, in `cairn-core/src/tests/relay/robots.rs`.

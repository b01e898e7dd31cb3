# An upgraded robot evicts last copies after a revocation with an early cutoff

**Found** by a tester of [an earlier fix](two-losses-refuse-captures.md), a model, on real processes. **Open.**

**Symptom.** The two stations that had saved 22 observations were revoked, with a cutoff 20 cycles before those captures. A robot of 0.3.0 had the only copies, and received the manifest.
It was upgraded and captured, and 15 of the 22 were lost. With the time of the revocation as the cutoff, it kept all.

**Cause.** At its first start under this release, a node dates each revocation by its cutoff, since a manifest does not say when a station was revoked.

**Why it is open.** The robot's state is the same after an old revocation with a true cutoff. Protecting the copies there makes every full robot refuse captures after its upgrade, in any fleet that has ever revoked two stations.
A time of revocation in the manifest would not help with those that 0.3.0 has signed. Until its upgrade, the robot evicts these copies anyway.

**Test.** The expected failure `upgraded_robot_keeps_the_last_copies_of_stations_revoked_with_an_early_cutoff`, in `cairn-core/src/tests/eviction/last_copies/captures.rs`.

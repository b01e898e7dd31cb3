# A paused satellite kept a claim from a shared clock lead

**Found** by a tester of the claims, a model, from the code. The exchange of headers with a store in memory then showed it: a robot
got a claim that was dated an hour too late, and covered a hazard that it lacked.

**Cause.** A node withdrew its claim only when it saw its clock step back. A pause that is longer than the lead hides that step, and so
does a reset of the clock, because readings before 2025 were ignored.

**Fix.** A satellite withdraws its claim after any step, pause or reset. A robot does not, because it would have no claim after each
start. A satellite's pause of exactly the lead, or up to 3 minutes more, still looks like no step.

**Test.** `a_satellite_that_is_paused_or_reset_across_the_correction_of_a_shared_lead_repeats_no_claim`, which failed before the fix.

**Cost.** Such a satellite gives no claim until it has met a station or another satellite.

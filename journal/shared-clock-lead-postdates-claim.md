# A claim kept a shared clock lead after the clocks were corrected

Found on a satellite by the second tester of the core, and on a robot by a later one; both are models. An hour after the correction, `check_limits` passed with 0 of 10 hazards.

**Cause.** Nodes compare only their present clocks. A claim that was accepted while both ends were ahead kept that lead, and was removed only by a newer claim.

**Fix.** A robot or satellite withdraws its claims when its clock steps back by over 10 seconds. A robot stores its clock with its marks, and every 2 minutes, so it also sees a step across a restart.
Readings before 2025 are ignored, so a robot that boots in 1970 keeps its claims. After any step or pause a node repeats its requests, because a claim that has waited in a link hides its sender's lead.
Moving claims back by the step was rejected: a node measures a step only to within the time between two readings.

A first version also reset a station's `valid_from`, which withheld true claims.

**What remains.** No node can see a lead that all clocks on the path still share, or a correction while it was off for longer than the lead.

**Tests.** `a_claim_from_a_shared_clock_lead_ends_when_its_holder_is_corrected`, `a_pause_of_the_receiver_does_not_hide_the_lead_of_the_sender`, and `a_robot_that_starts_in_1970_keeps_its_claim`.

**Cost.** A robot whose clock steps back has no claim until its next pass. A robot with a claim makes one small write every 2 minutes.

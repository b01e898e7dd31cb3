# A clock that stepped forward and back cost the rest of a pass

Found by a reviewer of the fault search, a model, in the simulator: seed 31 of `--stressors shared-clocks,wrong-clocks`.

**How it showed.** A robot's clock was ahead for 0.7 s. It uploaded 88 KB in that pass, against 8.3 MB without the step or with a longer one.

**Cause.** While the clock was ahead, nothing seemed to fit in the contact, so the link set its whole queue aside. Only a tick that sees a step takes it back, and none fell between the two steps.
A poll at the wrong time also measured the link's rate as nearly zero, and began a period of measurement that ended an hour later.

**A failed attempt.** Queueing those transfers again at every step still left one pass at 44%, because the measured rate stayed.

**Fix.** A link notes the latest time at which it has offered or sent. A tick that is 2 s or more before that forgets the measurements, queues the transfers again, and renews the plan.

**Cost.** After a step back, a slow link counts as fast for 20 s.

**Test.** `clock_that_steps_forward_and_back_between_two_ticks_costs_no_pass`, in `cairn-testbed/tests/simulator/links.rs`.

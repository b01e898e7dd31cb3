# A clock that stepped forward and back cost the rest of a pass

**Open.** Found by a reviewer of the fault search, a model, in the simulator: seed 31 of `--stressors shared-clocks,wrong-clocks`.

**How it showed.** A robot's clock was ahead for 0.7 s. It uploaded 88 KB in that pass, against 8.3 MB without the step or with a longer one.

**Cause,** by reading. While the clock was ahead, nothing seemed to fit in the contact, so the link set its whole queue aside. Only a tick that sees a step takes it back, and none fell between the two steps.

**A failed attempt.** Queueing those transfers again at every step still left one pass at 44%, for a reason that was not found. It is not merged.

**Test.** `clock_that_steps_forward_and_back_between_two_ticks_costs_no_pass`, which is expected to fail.

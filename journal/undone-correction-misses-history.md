# The undoing of an old correction's retraction did not reach robots

**Found** by a tester of the core, a model. A 30-day-old correction, 20 km from its hazard, was retracted by id while a station copied
the history of the hazard's area. After the undoing, the robot listed the hazard as current, and `check_limits` passed.

**Cause.** The copy left out retracted corrections, and only the undoing of a period repeats a copy.

**Fix.** The copy has every correction. A query ignores the retracted ones, as it does other headers whose ids are retracted.

**Test.** `a_copy_of_history_has_a_correction_whose_id_is_retracted` in the store's tests.

**Cost.** Robots keep the headers of such corrections.

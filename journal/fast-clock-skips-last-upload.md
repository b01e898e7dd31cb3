# A clock that was slightly ahead skipped the last upload of a pass

**Found** by the fault search, and confirmed on a state machine by a developer, a model.

**Symptom.** With its clock 20 s ahead, a robot did not start an upload of 38 s that it had captured 48 s before the end of a pass.

**Cause.** A link skips what cannot finish by the planned end, which it read on its own clock. It ignored that end only if it had opened over a quarter of the pass late.

**Fix.** If the link seems to open late, and the peer's clock is at least 2 s behind, the end moves by the lesser of the two differences. A step forward in mid-pass moves it too.
A peer with a wrong clock thus changes nothing on a link that opens on time.

**Not covered.** If both clocks are ahead by the same amount, the link cannot be told from one that opens late.

**Cost.** If the peer's clock is the wrong one and the link opens late, the end of the pass may interrupt a transfer.

**Test.** `robot_whose_clock_is_ahead_uploads_until_the_true_end_of_a_pass`, in `cairn-core/src/tests/open_bugs.rs`.

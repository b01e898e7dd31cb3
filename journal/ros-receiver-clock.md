# A GPS receiver's clock misplaced ROS messages

Found by a tester of the fix for wrong positions, a model, on real processes. That fix had caused it.

**How it showed.** With fixes stamped 18 s ahead, as by GPS time, a robot at 2 m/s signed a hazard 36 m from its ground.

**Cause.** The history was searched by stamps first. With a clock that is ahead, an old fix has the stamp of a new message.

**Fix.** If the two clocks differ by over 1 s, a stamp counts as by the one whose present is nearer to it, and only that clock is searched. Falling back to the other
would select an old fix again when the receiver loses its signal.

**Test.** `test_a_receiver_whose_clock_is_ahead_does_not_select_an_earlier_fix` in `tests/test_ros.py`.

**Cost.** None. A message whose age is over half the difference of the clocks can still be attributed to the wrong one.

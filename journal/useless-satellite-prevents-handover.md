# A robot whose only satellite could not deliver never handed anything over

A lead of a tester of the fixes for custody, a model, reproduced in the state machine. Release 0.3.0 has the same rule.

**How it showed.** A robot passed one satellite in every cycle, which took each upload and delivered none. In 24 cycles, it gave nothing to a robot that offered to carry.

**Cause.** Any link to a satellite or station kept a robot from counting as stranded.

**Fix.** Such a link stops counting once the robot has had custody without a receipt for 16 cycles, and no new receipt. The robot then hands over, and offers to carry nothing. So in an outage of all stations, no robot copies its backlog to another.
One station's receipt is progress, so that robots go on carrying for a fleet with one station left.

**Test.** `robot_whose_only_satellite_delivers_nothing_for_sixteen_cycles_is_stranded` in `cairn-core/src/tests/custody/progress.rs`.

**Cost.** From the 17th cycle of such an outage until its first receipt, a robot carries for no stranded one.

# A station's count of copies for a robot underflowed

Found by the fault search, in the simulator: seed 7105229 panicked in a build with overflow checks.

**Cause.** A station first selects the copies that a loss has exposed, up to the robot's free count, and then fills the rest with other needed copies.
The selection rounds up in each stream, so it can exceed the count, and the subtraction underflowed. A release build wrapped around, and selected an arbitrary part of the stock.

**Fix.** The remaining count stops at zero. The other callers of that selection already allow for the excess.

**Cost.** None.

**Test.** `preferred_copies_in_more_streams_than_the_count_leave_no_room_for_others`, in `cairn-core/src/robot_relay.rs`.

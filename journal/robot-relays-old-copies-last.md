# A robot relayed its oldest copies last

**Found** by [the fault search](fault-search.md), in the simulator: seed 821706 broke rule B of promise 5 at 6 of 6 run seeds.

**Symptom.** A wiped satellite requested everything from a robot. The robot sent captures of the last two cycles, and the pass ended before those that a wiped station had lacked for four.

**Cause.** A robot sends the copies of a [window of ages](relay.md#relaying-under-the-revised-rules) first, and the others by their distance from it. So the oldest went last.

**Fix.** A robot that lists at most 1,024 observations sends those beyond the window first, oldest first.

**Limit.** A larger backlog keeps the window. Its oldest copies mostly lack only their receipts, and oldest first was measured to waste those passes.

**Cost.** A robot repeats old copies to each hub until their receipts arrive.

**Test.** `robot_with_a_small_backlog_relays_no_copy_ahead_of_a_much_older_one`, in `cairn-core/src/tests/relay/robots.rs`.

# A restart cost a nearly full table its history

Found by a tester of the fix for [full tables](full-table-flips-headers.md), a model, by reading and then on real processes. That fix caused it.

**Symptom.** A robot's table was 90% full, over half of it with the headers of a past intent. Its answer passed `check_limits`. After a restart it had
every header still, but said `lacks_history` until the next pass.

**Cause.** A table can rest between 7/8 and 15/16 of its capacity. A robot has no scope from its start until its first pass, so it chose the oldest headers
as those to decline, which were its intent's, and raised `since` for them.

**Fix.** A robot without a scope requests nothing, so it sets no limits until it must delete.

**Test.** `a_restart_costs_a_nearly_full_table_no_history` in `cairn-core/src/headers/tests/floods.rs`.

**Cost.** None.

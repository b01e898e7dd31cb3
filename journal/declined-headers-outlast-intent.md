# A table that had been full declined the older hazards of later intents

Found by a tester of the fix for [full tables](full-table-flips-headers.md), a model, by reading and then on real processes. That fix caused it.

**Symptom.** One intent's headers filled a robot's table, and the robot replaced that intent. The next one had 64 older thaw holes of the same source.
None arrived, and answers kept `lacks_history`, although a third of the table was free or held ground that the robot had dropped.

**Cause.** A source's limit was lifted only while the requested headers of all sources took under 5/8 of the table. With the two sources of the tests,
dropping an intent always achieved that. With seven, the other six exceeded it, whatever the limited source had given up.

**Fix.** At each change of scope, the table runs its selection of victims under the new scope, without deleting. It lifts the limit of each source that would lose no declared block.
The selection goes down to 3/4 if the change has lowered the priority of any block, and otherwise to 5/8, so that adding an intent after a deletion fetches nothing again.

**Test.** `the_limit_of_a_replaced_intent_declines_nothing_for_the_next_one` in `cairn-core/src/headers/tests/floods.rs`.

**Cost.** One sort of the blocks per change of scope, while a limit stands. After a deletion, a change that drops some ground can fetch an eighth of the table again, once.

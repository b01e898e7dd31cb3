# A link of a week was signed for ten minutes

Found by a tester of the fix, a model, with `cairn plan publish`; its author had named the gap. `604.800` beside rates without digit groups was signed as 605 s, as in 0.3.0. A scenario's faults, visits and observations read `3.600` as 3.6.

**Cause.** The separator's usual decimal mark was taken as one unless a rate or the lengths of contacts contradicted it.

**Fix.** Such a time, delay or radius is refused unless other numbers of the table use the mark for decimals, and none uses it for groups. That replaces the comparison with a row's rate. Cairn writes a fourth decimal where its own number would be ambiguous.
A plain `90000` in the same column was rejected as a sign, because a typed file can mix both spellings.

**Test.** `times_with_digit_groups_are_not_read_as_decimals` and `written_contacts_have_no_ambiguous_number` in cairn-operator, and `times_that_may_have_digit_groups_are_rejected_in_every_table` in cairn-testbed.

**Cost.** A table whose only fractions have three digits and are from 1 to 1,000 is refused, also if 0.3.0 wrote it. None of the repository's scenarios is. The start of a table is read once more, or all of it if it has no fraction.

# Faults and visits above a sorted header vanished

Found by a tester of the fix, a model, by reading, and shown with the scenario loader. A `faults.csv` that was sorted together with its header loaded without any fault.

**Cause.** [The check for such rows](rows-above-header-are-dropped.md) needs every required column filled, and those of faults and visits may be empty.

**Fix.** Both readers repeat the check with the columns that a row must fill.

**Test.** `rows_with_empty_fields_above_the_header_are_rejected` in cairn-testbed.

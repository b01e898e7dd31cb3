# Digit groups in times made a plan of passes under a second

Found by the dashboard tester, a model, on real processes. `1,200` between semicolons, and `1.200` between tabs or commas, were read as 1.2, and passes of 390 s were signed as 0.39 s without `--force`. A spreadsheet's day numbers gave 4 ms.

**Cause.** The reader takes the separator's usual decimal mark as one, and nothing judged the lengths of passes.

**Fix.** A table of contacts is refused if most last under a second, or if a row's rate has the same mark twice. Refusing every such number was rejected, because `720.125` is how Cairn writes milliseconds.

**Test.** `times_with_digit_groups_are_not_read_as_decimals` in cairn-operator.

**Cost and limits.** Grouped times are still read as decimals if most contacts last over 1,000 s and the rates have no groups, and in a scenario's other tables.

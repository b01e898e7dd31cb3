# Digit groups in times made a plan of passes under a second

Found by the dashboard tester, a model, on real processes. `1,200` between semicolons, and `1.200` between tabs or commas, were read as 1.2, and passes of 390 s were signed as 0.39 s without `--force`. A spreadsheet's day numbers gave 4 ms.

**Cause.** The reader takes the separator's usual decimal mark as one, and nothing judged the lengths of passes.

**Fix.** A table of contacts is refused if most last under a second, and [the table's other numbers decide](grouped-times-without-other-sign.md) what a mark means. Refusing every such number was rejected, because `720.125` is how Cairn writes milliseconds.

**Test.** `times_with_digit_groups_are_not_read_as_decimals` in cairn-operator.

**Cost and limits.** A plan whose contacts really are mostly that short is refused too.

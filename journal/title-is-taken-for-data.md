# A title with a year was refused as a data row

Found by a tester of the fix, a model, with `cairn fleet add --from`. `Survey,2027` above a list of nodes was refused, which 0.3.0 read.

**Cause.** [The check for rows above the header](rows-above-header-are-dropped.md) took a number in any required column as data, and the addresses are read with only two required columns, both of text.

**Fix.** A number does not count above a column that has only text. Parsing the line as a row was rejected: the row parsers keep state, and would drop a row with a misspelt name.

**Test.** `a_title_may_have_a_number_above_a_column_of_text` in cairn-operator.

**Limit.** `Fleet,North Slope,2027` has the form of a node, and is refused with the advice to remove it.

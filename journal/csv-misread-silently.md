# A stray quote or a digit group changed a plan without a word

Found by the operator tester, a model, on real processes. An unclosed quote in a column of notes dropped all later rows: 4 of 24 contacts were signed. `1 110.125` was read as 1110125, and `−150.375` with a Unicode minus as -150375.

**Cause.** The CSV parser is lenient, and takes the end of the file, or any later quote, as the end of a field. The number parser tried a decimal comma first, and then accepted any mix of group marks, the point included.

**Fix.** A field with a line break must be properly quoted, also in the header. Two stray quotes, such as ditto marks, make valid CSV, so a record is also refused if each of its lines has exactly the header's number of fields. A number has one kind of group mark, and a Unicode minus is replaced before anything else.

**Cost and limits.** A real note of several lines is refused if every line looks like a whole row.

**Test.** `a_quote_that_would_swallow_rows_is_rejected_with_its_line` and `three_decimals_after_a_digit_group_or_a_unicode_minus_stay_decimals` in cairn-operator

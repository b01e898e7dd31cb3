# Text after a semicolon in an export became a formula

Suspected by the dashboard tester, and shown with LibreOffice by the tester of the clients; both are models. Split only at semicolons, as Excel does where the decimal mark is a comma, a note `x;=6*7;y` gave a cell with 42. Excel was not tested.

**Cause.** A quote protects a field only at the start of a cell, and with that separator the exported fields start in mid-cell.

**Fix.** Such text after a semicolon gets an apostrophe, as at the start of a field. In `properties` the semicolon becomes `\u003b`, which keeps the JSON value.
Tabs need nothing: names and media types refuse them, and JSON escapes them.

**Test.** `test_no_formula_follows_a_semicolon_in_csv` in tests/test_export.py.

**Cost.** A reader that restores a source, kind or media type with such text must remove that apostrophe too.

# A media type moved an export's columns in a spreadsheet

Found by the dashboard tester, a model, with LibreOffice set to split at commas, semicolons and tabs. `image/tiff; application=geotiff` moved `size_bytes` and `retracted` to other columns, and `text/plain;=6*7;a=b` gave a cell with 42.

**Cause.** Only fields with a comma, quote or line break were quoted.

**Fix.** Fields with a semicolon are too, also in the tables that the operator's commands write.

**Test.** `test_text_with_a_semicolon_is_quoted_in_csv` in tests/test_export.py, and `text_with_any_separator_is_written_in_quotes` in cairn-operator.

**Cost and limits.** A spreadsheet that splits only at semicolons does not see the quotes. That was not tested.

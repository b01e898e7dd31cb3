# A large table with CR line ends was refused as an unclosed quote

Suspected by the dashboard tester, and shown with `cairn plan publish` by the tester of the clients; both are models. A file of 3 MB was refused, and every error in a small one named line 1.

**Cause.** The CSV parser takes CR as a line end, but the splitting into blocks and the line numbers knew only LF.

**Fix.** The one reader of text files converts CR and CRLF to LF.

**Test.** `each_line_end_works_in_a_large_table_and_in_line_numbers` in crates/cairn-operator/tests/operator/tables.rs.

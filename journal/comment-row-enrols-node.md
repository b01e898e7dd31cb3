# A row that was commented out enrolled a node

Seen by the dashboard tester and by the tester of the clients; both are models. `#rover,robot,...` in nodes.csv made `cairn fleet add --from` enrol a node named `#rover`, and names are permanent.

**Cause.** Tables have no comments, and a name may start with `#`. In other tables such a row fails on its time or its unknown name.

**Fix.** `fleet add --from` refuses the row. Skipping it would silently omit a robot named `#1`.

**Test.** `a_row_that_looks_like_a_comment_enrols_no_node` in crates/cairn/tests/operator/files.rs.

**Cost.** A node with such a name is enrolled by `cairn fleet add NAME`.

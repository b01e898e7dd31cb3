# A watch of a new route omitted the hazards that were already there

Found by the tester of the clients, a model, on a real node. A client that changed its route, geometry, area or kinds and passed on its cursor got no `reset`, although the manual promises one after a change of the area or the kinds.
Its map kept the old ground's entries, and lacked the new ground's.

**Cause.** A cursor covered only the manifest's areas and kinds. The node compared the new ground's earlier answer, which the client never had, with its present one.

**Fix.** A cursor has a hash of the request's ground and kinds, and another hash gets the whole answer. It leaves out a route's times, and [`since`](watch-ignores-changed-since.md): a client that computes a time anew for each watch would never wait.

**Test.** `a_watch_of_other_ground_or_kinds_than_its_cursor_gets_the_whole_answer` in crates/cairn/tests/api/watches.rs.

**Cost.** A watch whose ground differs in every request returns at once, like a query.

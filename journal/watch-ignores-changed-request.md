# A watch of a new route omitted the hazards that were already there

Found by the tester of the clients, a model, on a real node. A client that changed its route, geometry, area or kinds and passed on its cursor got no `reset`, although the manual promises one after a change of the area or the kinds.
Its map kept the old ground's entries, and lacked the new ground's.

**Cause.** A cursor covered only the manifest's areas and kinds. The node compared the new ground's earlier answer, which the client never had, with its present one.

**Fix.** A cursor has a hash of the request's ground and kinds, and another hash gets the whole answer. It leaves out [`since`](watch-ignores-changed-since.md), which has its own comparison.

**Wrong guess.** Until 0.4.0 the hash also left out a route's `times`, because they select no entry, and a client that computes them anew for each watch never waits. But they decide `passed_at`: an audit on a real node got one that was an hour late. A check of the other members found `limit` and `max_bytes`: the watch after a truncated answer sent only changes, so the client never got the omitted entries. That watch now resets. Other `times` first reset too, but `cairn watch --times 10m,70m` then lost its list of removals, and a client that moves its times never waited on empty ground. So they have their own hash, and mark every entry as changed. The hash destructures the requests exhaustively, so a new member does not compile until it is handled.

**Test.** `a_watch_of_other_ground_or_kinds_than_its_cursor_gets_the_whole_answer` and the two tests after it, in crates/cairn/tests/api/watches.rs. Those two fail against a node of 0.4.0.

**Cost.** A watch whose ground differs in every request returns at once, like a query. So does one whose times differ, unless its answer is empty.

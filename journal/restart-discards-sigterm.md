# A node that was restarting itself ignored SIGTERM

**Found by** a model's random sequences of failing writes, evictions from the page cache and stops: 2 of 52 never ended.

**Cause.** Once a node had decided to restart, nothing read its signals, and the handlers stayed installed until the `exec`. That takes up to 3 s with a request in progress. The node then ran on.

**Fix.** The decision to restart restores the default action of both signals, which a start also has until it serves requests. The store is safe against that end, as against a kill.

**Test.** `restart_discards_sigterm` in `tests/cases` fails on 0.4.0.

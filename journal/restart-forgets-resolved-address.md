# A restart forgot the address of a host name

A documented limit of 0.3.0, confirmed on real processes.

**How it showed.** A robot that restarted while a station's name could not be resolved did not reach it in 30 s. Without its restart, it did.

**Cause.** The resolver kept its last answers in memory only.

**Fix.** It writes each changed answer to `addresses.json` in the data directory, and starts from that file. A stale address is harmless, because the certificate decides who the peer is.

**Tests.** `last_answer_of_each_name_survives_restarts_without_a_name_server` in `cairn-node/src/link/resolver.rs`, and `tests/cases/restart_forgets_resolved_address.py`.

**Cost.** One synced write whenever a name gets other addresses, on the thread of its lookup.

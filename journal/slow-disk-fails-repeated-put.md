# A repeated put got 503 from a healthy but slow disk

Suspected by a model, and shown on real nodes by a tester of the clients; both are models. A wiped robot got its own observation back from a satellite, and its client repeated the put. With syncs of 4 s,
the answer was "the change could not be synced to disk". Nothing was lost, and a retry worked.

**Cause.** A repeat is acknowledged only once its copy is durably in custody. The put waited 2 s for that, and took the timeout for a failed sync.

**Fix.** After each of its 20 polls, the put also waits for the commits in progress, so the disk's time does not count.

**Test.** `repeated_put_waits_for_a_slow_disk_to_commit_its_custody` in crates/cairn/tests/faults/robots.rs.

**Cost.** A repeat that must wait for its custody takes at least 100 ms instead of 10.

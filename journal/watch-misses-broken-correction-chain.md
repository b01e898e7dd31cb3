# A watch missed an entry that returned when a chain of corrections broke

**Found** by the history tester, a model, in load runs. With three observations that each correct the one before, the node deleted
the second. A query listed the first again, and no watch reported it.

**Cause.** A query follows a chain only through observations that are held. A watch ranked both of its states with the corrections
of all its candidates, held or not.

**Fix.** Each state gets the corrections of the candidates that are held in it.

**Test.** `a_watch_follows_a_chain_of_corrections_only_through_held_observations_as_a_query_does` in
`crates/cairn-store/tests/store/area_scans.rs`, which failed before the fix.

**Cost.** None.

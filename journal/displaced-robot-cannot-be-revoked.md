# A robot that had lost its index could not be revoked

Found by a tester of the fix for [contested periods](retraction-hides-displaced-robot.md), a model, on real processes.

**How it showed.** After a pull, `fleet revoke` answered that the displaced robot "is not in the manifest", also with `--force`. Its cutoff could be neither set nor moved.

**Cause.** The guard for a robot's only peer looked the name up among the owners of indexes. The tests called the library below that guard.

**Fix.** The guard passes a name that owns no index. The revocation itself refuses an unknown one.

**Test.** `robot_that_has_lost_its_index_can_be_revoked` in `cairn/tests/operator/mistakes.rs`.

**Cost.** None.

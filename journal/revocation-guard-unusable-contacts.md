# The guard on revoking a robot's only peer counted unusable contacts

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** `fleet revoke` cut a robot off without `--force`, if the robot had an ended or a one-way contact with another node.

**Cause.** The guard took every contact of the plan for a peer.

**Fix.** It counts only two-way contacts that have not ended, or all two-way contacts if the robot's plan has expired.

**Test.** `ended_or_one_way_contact_does_not_excuse_revoking_the_only_peer` in `cairn/tests/operator/mistakes.rs`.

**Cost.** None.

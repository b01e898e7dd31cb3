# A robot that was never published enrolled itself, and locked out one in service

Found by a tester of the fix for [refused peers](refused-peer-has-later-manifest.md), a model, on real processes. That fix caused it. Partly fixed.

**How it showed.** `spare` was enrolled in a directory that was then lost, and `scout` got its index from the backup. A satellite met `spare` before it had received the manifest with `scout`. Afterwards it refused `scout`, although it had that manifest.

**Cause.** Any node took a newer page from an unlisted peer. The page of `spare` so came into force on the satellite, and in a clash the lower version wins. The same rule let a robot on a bench spread every change that the operator was withholding.

**Fix.** A node takes pages from an unlisted robot only if it has had no link for a cycle, or none since its start. Any other node gets the manifest from its peers.

**Not fixed.** Such an isolated node cannot tell `spare` from a robot in service, which may be its only source of the manifest. Dropping the page once a later one clashes was rejected: if it was in force, its robot's observations would stop verifying.
A marker that `fleet publish` signs could tell them apart, and has not been tried.

**Tests.** `unpublished_robot_does_not_enrol_itself_at_a_station_that_has_other_peers` in `cairn/tests/operator/restarts.rs`. `tests/cases/unpublished_node_displaces_on_lagging_satellite.py` shows the rest, and is expected to fail.

**Cost.** Nodes with new disks and old bundles that link with each other, and are otherwise reached only by later robots, need a `fleet publish` at one of their stations.

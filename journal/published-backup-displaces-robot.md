# A backup that was published at a new station displaced a robot in service

Found by a tester of the fix for [unpublished robots](unpublished-robot-enrols-itself.md), a model, on real processes. That fix caused it.

**How it showed.** A fleet was deployed from its bundles, which needs no `fleet publish`. The operator restored a backup that lacked `rover`, enrolled `spare` and a station, and published at that station. The other stations then refused `rover`, and its puts were not saved.

**Cause.** All entries of such a fleet are pending, and yield to published ones. The new station had only the backup's own manifest, so its check of descent proved nothing.

**Fix.** At a station whose own entry is pending, and that is catching up and has had no link since its start, `fleet publish` marks nodes as *unverified* and leaves kinds pending. Peers admit such a node, but the versions of the pages decide its clashes.
Leaving the nodes pending was rejected, because the other stations would refuse a new station of the right directory too. The state is final, or a second publication at that station would displace the robot after all.

**Not fixed.** Any other station that lacks the page of a node that was never published can still mark its rival. An abandoned bundle and a published backup result in the same two pages, and there the published node must win. One `fleet publish` after the deployment prevents it.

**Tests.** `publication_of_an_old_backup_at_a_new_station_displaces_no_robot` in `cairn/tests/operator/admission.rs`. `node_in_service_that_was_never_published_keeps_its_index_against_a_published_backup` in `cairn-operator/tests/operator/backups.rs` is expected to fail.

**Cost.** An unverified node loses its index to an abandoned page with a lower version, as in 0.3.0.

# Stations with new disks that linked to each other refused later robots

Found by a tester of the fixes, a model, on real processes.

**How it showed.** Both stations had a new disk and the bundle of their enrolment, and linked before a robot's pass. They saved nothing in 5 cycles, and listed an empty archive with status 200, in 2 of 2 runs. `cairn fleet publish` ended it.

**Cause.** Only a node without links took an unlisted robot's pages, and a link to a peer that was as far behind counted too. The stations had compared state with every station that they knew of, and ignored the evidence that their manifest was old.

**Fix.** That rule is gone: the robot [shows that it is in service](unpublished-robot-enrols-itself.md). Its pages count even if the node's own have higher versions, from an old backup.

A station is also catching up, and warns, once its request to an unlisted peer has failed. That lasts until the manifest lists the peer, and until a peer that is a station has been compared with.
It also ends if an answer shows that the peer has never been in service. Such a peer holds nothing that was saved, and a robot on a bench must not stop the listing.

**Tests.** In `cairn/tests/operator/admission.rs`: `stations_with_new_disks_that_have_linked_admit_a_later_robot`, `station_with_the_manifest_of_an_old_backup_admits_a_published_robot_with_older_pages`
and `station_lists_no_archive_while_an_unlisted_peer_may_be_in_service`.

**Cost.** If an unpublished node is switched off in the middle of its request, the station lists no archive until that node answers, the operator [publishes there](unlisted-peer-prolongs-catching-up.md), or the station restarts.
Before any later node has dialed them, stations that have all lost their disks and manifests have no sign of that, and list what they hold.

# One failed request to an unlisted peer kept a station catching up until its restart

Found by a tester of the fix for [stations with new disks](linked-new-disks-refuse-all-robots.md), a model, on real processes. That fix caused it.

**How it showed.** The path of an unpublished node ended just after its handshake. The station listed no archive, and its warning asked for a `fleet publish`. That changed nothing if the node was from a lost directory, or was a station that never had a direct link again.

**Cause.** The wait ended only once the manifest listed the peer and, for a station, with a link to it.

**Fix.** A manifest that is published at the station ends the wait for the peers that it lacks. A peer that turns out to be a station is awaited as after a readmission, so a comparison through other nodes ends that, and a link alone does not.

**Tests.** `publication_ends_the_wait_for_a_peer_of_a_lost_directory` and `wait_for_a_station_that_was_unlisted_ends_with_a_comparison_through_another` in `cairn/tests/operator/admission.rs`.

**Cost.** That comparison also waits for any other station that has been enrolled since the start.

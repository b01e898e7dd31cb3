# A node refused the only peers that had the manifest which admits them

Found by the operator tester and the links tester, both models, on real processes. Release 0.3.0 has it too.

**How it showed.** A station with a new disk and the bundle of its enrolment never linked with peers that were enrolled after it. A robot that had heard of a new key of its only peer never heard of `replace-key --undo`.

**Cause.** Manifests travelled only on links, and a link needs a manifest that admits the peer.

**Fix.** Before a node refuses a peer with a certificate of the fleet's CA, it requests that peer's page of members, at most every 20 s. It sends nothing else, and reads only pages that the operator has signed.
It applies them only if the result admits the peer, and an unlisted peer [is in service](unpublished-robot-enrols-itself.md). Either way it closes the connection, and the next dial is judged as usual. It also answers the beacons of unlisted nodes, so that they dial.
The request is an ordinary message, which 0.3.0 answers. A peer does not count it as a contact.

| Option | Why not |
| --- | --- |
| A link for any certified key | The manifest could then keep nobody out. |
| Pages in the handshake | They would cost 9 KB in every pass, and 0.3.0 sends none. |
| Taking older pages from any peer | One from an abandoned directory would displace a node in service. |

**Not fixed.** Some handshake must take place. A robot that has no address, no discovery and the address of no present peer has none: it can send to no peer, and its port changes with each start. Behind a NAT, or for a peer that has never heard it, no design helps.
Elsewhere a fixed port would, if peers remembered it and sent beacons there. That has not been tried.
`robot_without_an_address_whose_bundle_lists_no_present_peer_links_after_a_disk_replacement` is expected to fail. A revoked peer [is asked too](undone-revocation-cuts-off-robot.md).
A later station of 0.3.0 does not dial an earlier one, so only its satellites and robots bring the pages.

**Tests.** In `cairn/tests/operator/restarts.rs`: `station_with_a_new_disk_and_the_bundle_of_its_enrolment_learns_of_later_peers`, `station_with_a_new_disk_and_the_bundle_of_its_enrolment_recovers_from_a_later_station`,
`robot_hears_from_its_only_peer_that_the_replacement_of_that_peers_key_is_undone` and `unlisted_peer_whose_pages_are_older_than_those_in_force_gets_no_link`.

**Cost.** Up to 9 KB and a round trip for each refused peer every 20 s. A refused node of 0.3.0 counts the request as a contact.
A tester of the fix, a model, measured two more costs on real processes. A station that has missed both the enrolment and the revocation of a robot admits it until the revocation arrives, where 0.3.0 refuses it: that robot's pages
are those of any robot in service. And beacons with all 65,536 node indexes raise a node's memory once, by 46 MB.

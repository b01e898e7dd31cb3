# Refusing peers of 0.4.0

**Problem.** The exchange of headers had a second form of every claim for peers that read no gaps, and a review of what full stations of 0.4.0 declined. Each fix to the gaps had to hold for both.
Releases 0.3.0 to 0.5.0 all offer `cairn/2`, so after deleting that code an old peer would still link, and ignore the gaps in its claims.

**Decision.** A request for headers without `reads_gaps` closes the link. No claim precedes a request, so an old peer gets none. The node logs the peer's name, and puts its index into its health record, so that the stations' status also names a robot that only satellites meet.

| Rejected | Why |
| --- | --- |
| A new ALPN name | Release 0.5.0 must still link, and a failed handshake names no node. |
| Linking without headers | The old peer's checks would fail with no sign of the cause. |

Requests still say `reads_gaps`, and claims their version, because 0.5.0 reads both.

**Test.** `a_peer_of_release_0_4_is_refused_and_reported_until_it_is_upgraded` in cairn-core.

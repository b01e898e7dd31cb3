# Two nodes with a working path never linked

**Found** by four testers, all models, on real processes: those of links, of the operator's tools, of other projects' bug reports and of edge cases.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a station got its first address, it and a satellite never linked again | Under the two manifests, each took the other for the dialer | A node that hears a peer for 5 s without a dial dials it. Both nodes sweep, because outside a contact neither would be heard. |
| A mistyped address cut off a robot whose plan had expired | Only planned dials tried the previous addresses | Sweeps try them too |
| A station was not found at a secondary address from behind a NAT | The answer to a beacon left from the preferred source address | It leaves from the address that the beacon was sent to, unless that is a broadcast or multicast address |
| A robot with an address never found a dock without one | The dock was the dialer, and ignored probes without discovery of its own | Satellites and stations act on probes always |

We found one more member by reading. If a node's *first* address is mistyped, it has no previous one. The dialer now answers a beacon from an unlisted source, so that the other node dials.

A fixed dialer by role alone would need no fallback, but a node behind a NAT must be the one that dials, and release 0.3.0 ranks by address.

While there, we made the manager take a new manifest before it authenticates a connection. A key that was replaced between the two steps would have kept its link. No test shows that race.

**Cost.** Satellites and stations send more beacons, of 4 bytes each, within the same 160 bytes a second. A fallback outside a contact takes up to two sweeps.

**Tests.** The first five in `cairn-testbed/tests/links/dialing.rs`.

# A step of the holder's clock made it forget a station's loss

Suspected by a reviewer of the checks, and shown by the core tester on real processes; both are models.

**Symptom.** Two destroyed stations were revoked a cycle apart. Between the two pieces of news, the robot with the only copies restarted with a clock of 1970, or had an error of 3 days corrected.
It kept nothing in custody, and its captures evicted 15 of 22 last copies.

**Cause.** A loss counts for 16 cycles from its news, and both ends of that were readings of the holder's clock. After the step, the robot counted only the second loss.

**Fix.** The node also stores how far its clock was from its peers' at the news. A loss counts while it is recent by either clock, and includes captures up to the later of them.
A first version left three of the script's four variants failing: their pass ended in the handshake, which brought the revocation but no clock. Such news is dated by the next peer's clock.
Counting only running time was rejected: a robot that is mostly off would pair losses that are months apart.

**Cost.** News without a peer's clock counts from the next link. If the node's clock and its peers' both step, it still forgets the loss.

**Tests.** `tests/eviction/last_copies/clocks.rs` in `cairn-core`.

# The link of the previous contact starved the next dial

**Found** by a tester of the fix for slow passes, a model, on real processes.

**Symptom.** When a pass of 19 kbit/s or less followed another after 10 to 30 s, its link opened after 15 to 21 s or never, in 4 of 18 passes.

**Cause.** quinn keeps a connection for three of its retransmission timeouts, which on a slow link outlast such a gap. The dialer starts a new connection for each contact, and kept the old one until that had opened.
The old one sent its payloads meanwhile, and the handshake waited behind them until its dial was abandoned.

**Fix.** The dialer closes its link to an address before it dials that address. It also sends a keep-alive after at most 4 s, so that it soon learns of a connection that the peer has dropped.
In 36 passes at 9.6 to 30 kbit/s, the first payload then took at most 16 s.

**Cost.** Between abutting contacts the link is closed for one handshake. The transfer in progress resumes after its verified chunks, as before.

**Test.** `link_of_the_previous_contact_does_not_starve_the_next_dial`, in `cairn-testbed/tests/links/dialing.rs`.

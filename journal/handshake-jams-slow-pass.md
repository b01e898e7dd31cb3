# The handshake jammed a pass that was far slower than published

**Found** by the links tester, a model, on real processes behind the link emulator.

**Symptom.** A pass that was published at 2 Mbit/s and carried 30 kbit/s, or 60 in half duplex, never opened, while both ends filled it.

**Cause.** quinn was given the published round trip of 28 ms, so a dial sent seven full datagrams in its first second. It was then replaced by a fresh one, without any back-off.

**Fix.** A handshake assumes a round trip of at least 150 ms at the dialer and 300 ms at the acceptor, and a dial lasts 3 s. Every second dial assumes 1 s and lasts 9 s; with a published loss of 10% or more, every fourth.
A beacon that arrives during the first dial does not restart it.

A back-off that grows with each failure was rejected on paper: on a fast link with 45% loss it would miss 20 s in about one pass of 150.

Seconds to the first payload, in one run of real processes at speed 1, with all passes published at 2 Mbit/s and 60 s long:

| Real link | 0.3.0 | With the fix |
| --- | --- | --- |
| 30, 20, 15 and 9.6 kbit/s, full duplex | Never | 3.0, 3.9, 5.7 and 10.6 |
| 30, 20 and 15 kbit/s, half duplex | Never | 5.8, 10.7 and 15.9 |
| 15 kbit/s, full duplex, 2% loss | Never | 6.7 |
| 30 kbit/s, half duplex, 2% loss | Never | 28.6 |
| 4.8 kbit/s, and 9.6 kbit/s in half duplex | Never | Never |
| 2 Mbit/s, 45% loss, 16 passes: median and worst | 0.5 and 2.0 | 0.7 and 6.1 |

So a pass at under about 0.5% of its published rate in each direction still fails.

**Cost.** A lost packet of a handshake is repeated after 0.45 or 0.9 s, where it took 0.08 s.

**Test.** `handshake_does_not_jam_a_link_at_a_hundredth_of_its_published_rate`, in `cairn-testbed/tests/links/dialing.rs`.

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

## Down to 4.8 kbit/s

That fix left a pass at under 0.5% of its published rate without any payload. A packet trace, read by a developer, a model, showed four causes. At 4.8 kbit/s a datagram takes 2 s.

| Cause | Change |
| --- | --- |
| The first dial sent five datagrams, and ended a second before its answer could arrive. | A dial sends three and lasts 6.6 s. Short dials need evidence of loss: a published 10%, or a dial that failed although the peer was heard in time. |
| quinn pads the close of an abandoned dial to a full datagram, and repeats it for each late answer. | The socket drops those. |
| A beacon that had waited in the queue ended a dial whose answer was on its way. | A beacon never ends a dial. |
| Any published loss doubled each flight, and the acceptor repeated its answer twice. | The acceptor doubles its answer, while its direction is idle, and repeats it only for a second dial. |

**A failed attempt** used long dials alone, and an answer that was repeated after 1.5 s. At 45% unpublished loss, 5 of 24 passes were late. A repeated answer acknowledges the old dial without
stating its delay, so the dialer took 1.5 s for the round trip, and waited 4.5 s for each further loss.

Seconds to the first payload, on real processes at speed 1 and a load average above 100. Each pass was published at 2 Mbit/s, and half opened up to 20 s late:

| Real link | Before | After, on time | After, late |
| --- | --- | --- | --- |
| 4.8 kbit/s, with and without a published loss of 0.5% | Never | 17 | 15 to 22 |
| 9.6 kbit/s, half duplex | Never | 9 to 11 | 11 to 13 |
| 7 kbit/s, 0.5% loss | 17, or never if late | 12 to 13 | 12 to 17 |
| 3.6 kbit/s | Never | 23, 35, or never | Never |
| 2 Mbit/s with 30% unpublished loss, 48 passes: worst | 3 | 7 | 10 |
| The same with 45%: passes over 20 s, of 48 | 1 | 1 | 0 |

[A window of one packet](upload-buries-first-reply.md) came after these runs. With it, daemons in one process at 4.8 kbit/s took 16.4 s, and 20.2 s if the pass opened 3 s late.

**Not fixed.** Below about 4.5 kbit/s of a much higher published rate, three datagrams in 6.6 s still jam the link.

**Cost.** A lost first datagram is repeated after 2.25 s, where 0.3.0 took 0.08 s, and a lost answer after 6.6 s. A pass that opens late waits up to 4.4 s for a dial.

**Tests.** In `cairn-testbed/tests/links/dialing.rs`: `handshake_does_not_jam_a_link_at_a_hundredth_of_its_published_rate`, `payload_flows_on_a_link_at_4800_bps_that_is_published_at_2_mbps` and
`abandoned_dial_sends_nothing_more`. `payload_flows_on_a_link_at_3600_bps_that_is_published_at_2_mbps` is expected to fail.

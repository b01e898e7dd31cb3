# Transport: pacing, back-off and dialing

A robot can upload each byte about once, so the link must run at its published rate from the first moment of a pass, and
random loss must not slow it. The figures come from `link_goodput` (docs/transport.md). Unless stated, they are single
runs on 32 cores with a load average of 40 to 100.

## Roofline

A 1,500-byte packet spends 28 bytes on IP and UDP, and about 29 on QUIC with four-byte connection ids: 96.2% is left,
and frames take a little more. Without loss, payload over wire bytes measured 96.1% (94.62 of 98.48, and 90.79 of 94.50).
ACKs take 0.8% of the opposite direction. So the packets are at the roofline, and the remaining loss is idle air time:
4.6 s of a 300 s pass, and 9.9 s of a 180 s pass. Only 0.08 s of that is at the start. The likely cause is the end of the
pass: the benchmark's observations have equal value, so the smallest leave first, and nothing that is left fits. The 95%
target is missed until the planner fills that gap.

## Back-off on a slow link

The congestion controller ignores loss, and a token bucket, charged from the connection's own UDP counters, sets the rate.
A link that is slower than published must be told from one that only loses packets.

| Rule | Result |
| --- | --- |
| On loss with a grown RTT, multiply the rate by `1 - loss`; otherwise by 1.08 | 89.7% goodput at a tenth of the rate. But losses are reported a sample late, so reductions can compound, and the climb back takes dozens of samples. Replaced after reading the rule again, not after a measurement that isolated it. |
| Drop to the acknowledged rate, by at most half per two RTTs; climb by 1.5 without a queue | 1,058 packets overflowed while about 1,050 were delivered, which failed the test. The queue makes the RTT long, so halving takes seconds. |
| Drop straight to the acknowledged rate after one RTT, also when delivery lags without loss; size the window from the current RTT | 217 to 258 overflowed (four runs). 91.1% goodput. Kept. |

With 20% random loss both ways, the sender still uses 98.3% of the link.

## Control behind payload

`send_fairness(false)` looked harmless with only two streams of different priority. But quinn then finishes a partly sent
stream before it looks at priorities. In the demo scenario with links at a tenth of their rate (speed 25, payload scale
0.1), the first payload on four links took 9, 84, 49 and 52 s; with fairness, 9, 13, 13 and 14 s.

One writer serves both streams, so a payload write that waits for flow control, because the receiver's disk has stalled,
still delays control messages in that direction.

## Finding a peer when clocks are wrong

Dialing every satellite every few seconds costs a key generation and 1,200 bytes each time, and two nodes that both dial
need a tie-break. Instead one node dials, and a four-byte beacon finds out whether the link is up. Only beacons were built.
A test covers either clock at 1970, both wrong, and an expired plan.

With a dial exactly at the scheduled start, the first payload arrives after 0.08 s. When 400 robots dial one satellite at
the same instant, p99 is 0.78 to 0.88 s, above the 0.5 s target, and the worst link takes 5.3 to 6.8 s. Our unconfirmed
guess for those few is that the wait for the handshake inflates the first RTT sample, so that a lost packet is repeated
late. With 150 robots and 4% loss, the worst was 2.3 s.

## A restart in mid-pass

Over 157 kills at speed 25, a restarted robot had a link again after 0.4 scenario seconds (median), but a restarted
satellite or station after 26 s: the dialer kept its dead connection until the idle timeout. Redialing on any beacon would
let an unauthenticated datagram replace a working link. Instead, the stateless reset key now derives from the node's
private key, so the dialer's next packet ends the old connection. A test shows that; the 157 kills were not repeated.

## A read error inside a transfer

The frame has promised bytes that the sender can no longer read. Padding would waste up to a whole payload of air time,
and verifying first would read every payload twice. One marker byte between chunks costs 0.0015%, and was chosen.

## Accelerated clocks

Three robots, 1% loss, a 300 s pass, before the last two back-off changes:

| Speed | Payload scale | Goodput up | First payload, median scenario seconds |
| --- | --- | --- | --- |
| 10 | 1 | 93.0% | 0.8 |
| 100 | 1 | 89.7% | 1.9 |
| 10 | 0.01 | 88.5% | 4.1 |

At scale 0.01 a full packet takes 0.6 scenario seconds, and the handshake is not scaled. The initial RTT, the dial timeout
and the idle timeout therefore include the time to serialize packets.

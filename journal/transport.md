# Transport: pacing, back-off and dialing

A robot can upload each byte about once, so the link must run at its published rate from the first moment of a pass, and
random loss must not slow it. The figures come from `passes` (docs/benchmarks.md) in the last five sections, and
before them from its predecessor, which had an empty satellite and observations of equal value. Unless stated, they are single
runs on 32 cores with a load average of 40 to 100.

## Roofline

A 1,500-byte packet spends 28 bytes on IP and UDP, and about 29 on QUIC with four-byte connection ids: 96.2% is left,
and frames take a little more. Without loss, payload over wire bytes measured 96.1% (94.62 of 98.48, and 90.79 of 94.50).
ACKs take 0.8% of the opposite direction. So the packets are at the roofline, and the remaining loss is idle air time:
4.6 s of a 300 s pass, and 9.9 s of a 180 s pass. Only 0.08 s of that is at the start. The likely cause is the end of the
pass: the benchmark's observations have equal value, so the smallest leave first, and nothing that is left fits. See
"The last percent of a pass".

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
delays control messages in that direction: see [stalled-disk-blocks-control.md](stalled-disk-blocks-control.md).

## Finding a peer when clocks are wrong

Dialing every satellite every few seconds costs a key generation and 1,200 bytes each time, and two nodes that both dial
need a tie-break. Instead one node dials, and a four-byte beacon finds out whether the link is up. Only beacons were built.
A test covers either clock at 1970, both wrong, and an expired plan.

With a dial exactly at the scheduled start, the first payload arrives after 0.08 s. When 400 robots dial one satellite at
the same instant, p99 is 0.78 to 0.88 s, above the 0.5 s target, and the worst link takes 5.3 to 6.8 s. Our unconfirmed
guess for those few is that the wait for the handshake inflates the first RTT sample, so that a lost packet is repeated
late. With 150 robots and 4% loss, the worst was 2.3 s. "A lost last flight" has the cause.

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

## The last percent of a pass

The first benchmark misled us. Its downlink figures (72 to 84%) measured an empty satellite, and its equal values left
only the largest items for the end. On generated captures and a filled satellite, commit 95db913 already gave 94.65 to
94.77% up without loss, and 93.7% up and 94.0 to 94.2% down at 1% loss (three seeds, passes of 3 to 8 minutes).

Eight lossless passes of 3 to 4 minutes, full both ways, each change on top of the last:

| Change | Up | Down |
| --- | --- | --- |
| 95db913 | 94.46% | 94.89% |
| The planner's payload efficiency 0.952 instead of 0.94 | 94.46% | 94.90% |
| One ACK per round trip instead of every 25 ms | 94.79% | 95.37% |
| End with a range (`use_tail_ranges`) | 94.79% complete, 95.60% with the range | 95.37% |

We expected the efficiency to matter, but the budget is recomputed at every poll, so its error applies only to the last item.

A tail range fills the last two seconds or so. In the simulator, with 30 robots at 5.5 GB a day for 16 hours, it raised
the saved share only from 0.8282 to 0.8288, and recall went from 0.8609 to 0.8607. Neither satellite can deliver a split
item to a robot, and its ranges must meet at a station, so it is off. Choosing the last items as a knapsack was not
built: it would skip an item that fits, which promise 4 forbids.

## A lost last flight

With 300 dials at 5% loss on an overloaded machine, seven robots logged an open link, sent about 19 packets, and were
timed out or reset 7 to 10 s into the pass. quinn does not reset a client's probe back-off until a Handshake packet is
acknowledged. A late first answer thus both inflates the RTT (to 300 ms) and leaves the timer doubled several times, so
a lost Finished is repeated after the idle timeout. A larger initial RTT would slow every lost first packet. Instead the
dialer closes a connection that stays unconfirmed for a second and three RTTs, and dials again. The worst of 400 starts
up was then 1.6 and 1.9 s, against 5.3 to 6.8 s in three earlier runs; but one run of the old code also stayed at 1.5 s.

## A full satellite at the peak

A satellite evicted only when an offer did not fit, and then every offer waited for a ranking of the whole store and
for the synced deletions. It now evicts unreserved cache ahead of need, once less than a 48th is free. That leaves about
2% more of the store empty. Also, at most four robots' demands wait in the driver's queue, so that offers pass them.
These two and the ACK change were measured only together: 400 robots for 45 s, 190,000 observations, one run each on an
otherwise idle machine. A pass this short splits large items, so the figures include ranges.

| Code | Up | Down | First payload up: median, p99 | Down | Cores | Cores' wait for the host |
| --- | --- | --- | --- | --- | --- | --- |
| 95db913 | 90.3% | 88.9% | 1.22, 1.38 s | 0.99, 1.16 s | 2.77 | 196 s |
| 8bfbb1e | 92.1% | 91.6% | 0.71, 1.14 s | 1.03, 1.27 s | 2.57 | 27 s |

The host favoured the second run, so part of the gain may be noise. In about 40 s of the pass, connections and payload
I/O took 75 s of CPU, the socket 15 s, the store 8 s and the state machine under 4 s. So the ranking stayed in the state
machine, where it is the largest part. What takes the remaining 0.6 s of 400 simultaneous starts was not isolated.

## Starting with large stores

At commit 8bfbb1e, the slowest case, 0.9 to 1.0 s, is a restarted satellite on a 2 Mbit/s station
link. It has forgotten what it delivered, so the likely cause is the offers that the station declines first.

With demand predicted from heading, one run on a busy machine had downloads start after 0.8, 1.2, 2.1 and 2.1 s, each
after a restart. We have not found whether the satellite was slow, or had nothing for the robot until the station sent it;
the benchmark counts both.

## The whole fleet at a hundredth of the payload

`cluster-1000` broke promise 4 on three links, by at most 0.8 s, with no emulator violation. Their uplinks took 16 to 18 s
too, which is over 3 real seconds. The first coincides with a 400-robot benchmark on the same machine, and the other two
came 90 s later at a load average of 150. The logs were not kept, so load and a slow handshake at 2.5 KB/s both remain
possible causes. The run was not repeated.

`cluster-472` at speed 10 broke it on 13 downlinks, all between 9,700 and 10,500 s. The median start is already 5.8 s up
and 8.3 s down, against 0.1 s simulated at full scale, so little slack is left. Payload was 90% of the uplinks' wire bytes
against 95%, which explains part of the lower saved share: 0.817 against 0.877.

Runs on several hosts suggested that the redial of "A lost last flight" fires on a merely busy peer, because at speed 10
its timeout was half a real second. It now has a floor of one real second. Neither cluster was run again with that.

Both guesses were wrong. The same build on two 8-core machines that ran nothing else saved 0.852, so most of the missing
share was the overloaded host. Promise 4 still broke, on one link, for the reason in "A second dial".

### Where the bytes go

One uplink of 334 s at scale 0.01, with 114 observations, from `passes goodput --speed 10 --payload-scale 0.01`:

| Bytes | Share of the pass |
| --- | --- |
| IP, UDP and QUIC headers of full packets | 3.8% |
| Frames: 176 bytes of signed header per observation | 2.4% |
| Control messages: a 7.4 KB demand, 2.7 KB of offers, 1.3 KB of replies | 1.4% |
| Packets with only an ACK | 1.1% |
| Loss | 0.5% |

Headers, frames and loss leave a roofline of 93.3%. Certificates do not matter, because QUIC pads each of the three
flights to 1,200 bytes. The simulator, given the scenario with sizes and rates divided by 100, saves 0.851 against 0.877.
With rates alone 3% and 6% lower it saves 0.867 and 0.856, so a percent of the link is worth 0.0035.

Each change alone, on 24 passes with 0.5% loss, one run each on 8 cores. This build had one extra round trip in its handshake.

| Change | Up | Down | First payload down, median |
| --- | --- | --- | --- |
| None | 88.09% | 80.78% | 9.0 s |
| The ACK delay covers a packet each way, so that ACKs share data packets | 89.08% | 81.95% | 9.0 s |
| The pacer starts in debt for the handshake, not with two packets of credit | 88.76% | 82.39% | 7.8 s |
| Offers run further ahead by the air time of four packets each way | 88.09% | 82.25% | 9.0 s |
| All three | 89.51% | 83.52% | 7.7 s |
| All three, and the dialer's handshake sent twice | 89.12% | 83.21% | 8.2 s |
| That, with 1,500 or 3,000 bytes more margin at the end: not kept | 89.38%, 89.29% | 83.38%, 83.29% | 8.2 s |

Two packets of credit looked harmless. But a sender at 99.9% of the rate never drains them, so every offer and reply of the
pass waited 1.7 s longer. The forecast's 4 s are now most of the start. Sending it after the first upload would only move
the delay to the download, which is the slower direction, so it stayed.

### A second dial

All four of the slowest links that we examined had opened, and were replaced 2 s later by the dialer itself. A dial's task
had finished, but the manager took a beacon before it took that result, saw neither a dial nor a link, and dialed again. On a
slow link the peer's first beacon queues directly behind its answer, so this hit about 2% of the passes. A test floods
the dialer with beacons; it failed 8 times of 8 before the fix.

The slowest starts were then those that lost the answer: 16 to 18 s against a median of 7.4. So both sides send their
flights twice where the plan expects loss. The first two copies use idle air time. Duplicating retransmissions too was a
mistake: they already come in pairs, and after one failed dial up to ten padded datagrams, or 5 s, stood before the first payload.

## 400 dials at once

A profile of the first 0.4 s showed two surprises. Robots spent 45% of the machine tiling the areas of their forecasts,
which they now do when a contact is 5 s away. And the key exchange was P-384, not X25519, under quinn's endpoint lock.
Listing X25519 first was not enough: a rustls server then asks for P-384 anyway, at the cost of a round trip. The dialer now
lists X25519 alone.

Each change on top of the last, with 1% loss, small stores, and all 401 nodes and the emulator on 8 cores:

| Change | Up: median, p99, worst | Down |
| --- | --- | --- |
| None | 0.83, 1.03, 1.79 s | 1.09, 1.32, 2.05 s |
| X25519 listed first | 0.65, 1.07, 2.58 s | 0.88, 1.31, 2.68 s |
| Areas tiled ahead | 0.36, 0.48, 0.94 s | 0.55, 0.75, 1.04 s |
| The dialer's handshake sent twice, and the three changes for slow links | 0.24, 0.34, 0.51 s | 0.36, 0.53, 0.57 s |
| X25519 alone, and the changes of the next section | 0.18, 0.28, 0.39 s | 0.31, 0.44, 0.48 s |

On a slower 8-core machine, alternating on three seeds, the p99 down fell from 1.82 to 2.69 s to 1.02 to 1.70 s. There the
robots and the emulator, which lagged by up to 229 ms, compete with the satellite for the cores.

## What preceded the first payload of a large store

A trace of every control message showed four causes. They were fixed together, but each has its own case in `passes start`:

| Case | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Station to satellite at 2 Mbit/s | 29 KB of offers for tiny items, and queued records, all ahead of replies and payload | Offers double once per reply. Replies and payload overtake bulk messages. | 0.33 to 0.62 s | 0.28 to 0.46 s |
| Restarted satellite to station | It offered again what it had delivered | It stores that set when the link closes | 0.84, 1.17 s | 0.24, 0.20 s |
| Robot to restarted satellite | The running dial had backed off | The satellite sends a beacon at once, which replaces the dial | 0.21 to 0.37 s | 0.17 to 0.24 s |
| Satellite to robot, of what the station has just sent | Arrivals waited for the next tick | Ticks every 50 ms in a link's first second | 1.16 s | 0.77 s |

Leaving out what a station has receipted, instead of storing the delivered set, gave 0.33 and 0.73 s: receipts come a pass late.

The last case also answers the question of "Starting with large stores". The satellite's first item for the robot arrived
from the station after 0.65 s, and in another pass none did. The benchmark was timing a link with nothing to send, so it now
declares an area that the satellite holds. "Before" in the first three rows is the old build under that rule.

Old robots with a new satellite, and the reverse, reached 89.7% and 89.4% up on the 24 scaled passes; old with old, 88.4%.

With these changes the slowest of 64 starts took 0.46 s. Relaying by deadline then raised it to 1.42 s: the benchmark's
station has no terrestrial link, and each plan ranks a million items for each of eleven stations. `select_first` inserted
them one by one; truncating the bitmaps instead gave 0.70 s. Items without a booking all rank alike, so a plan now takes
32,768 of them per station, and the next plan follows once half as many are loaded. The slowest of 32 starts then took 0.38 s,
of which the plan was 73 ms. Bounding by the pass's volume would need sizes, which a station keeps only in its index.

A run of 64 then had one start of 0.83 s, from a restarted satellite at 2 Mbit/s. The benchmark kills it before its link times out,
and so before it stores what it has delivered. That run's logs were not kept, so we inferred this cause. Storing the set after every
128 deliveries too brought the same start to 0.21 s, and the slowest of 64 to 0.48 s, in one run.

400 dials with a full satellite had no figure on a large idle machine. On 8 cores, the old and new builds had a p99 of
1.00 and 0.49 s up, and 2.23 and 1.88 s down. With 150 robots, which that machine can carry, they had 0.38 and 0.26 s up, and
0.61 and 0.33 s down, at equal goodput. Two runs on 32 cores that other work already filled gave the satellite one core,
and a p99 down of 10 and 15 s.

## 400 dials on a machine that carries them

Most of that 1.88 s was the shared cores. With the satellite on four cores of its own, of an idle 32, the same code had a p99 down
of 0.47 to 0.59 s in six runs. But even the fastest link took 0.20 s, against 0.09 s alone. Each dial had become a task, and the three
workers queued on quinn's endpoint lock for all 400 before any of them ran a connection, which sends the answer. The socket's
thread now computes the answers, one between reads. Alternating on seeds 1 to 3:

| Answers computed by | Up: median | p99 | Down: median | p99 | Worst |
| --- | --- | --- | --- | --- | --- |
| The workers | 0.22, 0.26, 0.25 s | 0.41, 0.40, 0.39 s | 0.36, 0.39, 0.38 s | 0.51, 0.56, 0.52 s | 0.63 s |
| The socket's thread | 0.17, 0.17, 0.17 s | 0.36, 0.38, 0.37 s | 0.27, 0.29, 0.30 s | 0.43, 0.41, 0.42 s | 0.50 s |

What remains is serial work of the state machine, about 0.75 ms per demand. Its profile is flat, apart from a fifth for signatures.
Planning several robots in parallel was not built.

## Three-minute passes

Twelve 3-minute uplinks gave 94.5 to 95.1%. We suspected overhead, but payload is 95.9% of the wire bytes, of a possible 96.1%.
The link was idle for about the last 2 s. Small items score highest, so a robot that holds only two passes of data ends with none that fits.
With eight passes of data it gave 95.4 to 95.5%, and with sixteen 95.5%. So the loss ends where the backlog starts to matter.

| Option | Gain | Why not |
| --- | --- | --- |
| `use_tail_ranges` | Fills the link, but completes nothing in that pass. Simulated at 8 GB a day, the saved share went from 0.5474 to 0.5478. | As above |
| Connection ids of 2 bytes | 0.13%, computed | Reset tokens derive from the id and a lasting key, so all 65,536 could be collected |
| An end margin of 120 ms, not 300 | 0.1%, computed | One lost last acknowledgement repeats an item, about 3% of the pass |
| Keeping small items for the end | Up to 0.7% | It skips higher items that fit, which promise 4 forbids |

## Since then

The back-off of "Back-off on a slow link" was replaced: see [rate-estimation.md](rate-estimation.md). [discovery.md](discovery.md) continues
"Finding a peer when clocks are wrong".

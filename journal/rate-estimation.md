# Finding a link's rate when the plan is wrong

The first release paced at the published rate, and backed off when the round-trip time was 75 ms above its minimum and
over 8% of the packets were lost. A change of route during a lossy pass meets both conditions for good, and so does
reordering. It also never went above 2 Mbit/s on a link without a plan.

Figures are from `passes goodput` with real processes, on a machine with a load average of 15 to 35, one run each. They are
payload, ranges included, over the link's capacity, up and down, in passes of 60 s. "Before" is the same tree with the old transport.

## Options

| Rule | Why not, or result |
| --- | --- |
| Keep the rule, and let the minimum round trip expire | A standing queue then becomes the new minimum. It needs a pause to tell the two apart, and jitter blurs that test. Not built. |
| Hold a small queue, as delay-based controllers do | The queue holds 100 ms, and the round trip can be 600. Not built. |
| Always send 25% above the delivered rate | Costs no goodput on a dedicated link, but a fifth of the control packets would overflow. Not built. |
| quinn's BBR | Marked experimental, starts slowly where we know the rate, and cannot be held to a published rate. Not tried. |
| Rounds: compare each round's delivered share with the random loss, and its arrival time with its sending time | Chosen. It never looks at the level of the round trip. |

The estimate is the highest rate that the last eight rounds support, so noise errs upwards, where it costs no air time.
Random loss is measured in the round below the estimate that follows each probe. If the estimate is too high, that round is
overloaded too, but each cycle still lowers it by a quarter.

In a packet model with a 100 ms queue (20 seeds, 60 s from the start), as shares of the capacity:

| Link | Carried: mean, worst | Offered |
| --- | --- | --- |
| As published, with 20% unpublished loss | 0.997, 0.992 | 0.997 |
| 10% loss and 200 ms of jitter | 0.997, 0.992 | 0.997 |
| 35% unpublished loss and a round trip of 2 s | 0.976, 0.876 | 0.976 |
| Half the published rate, 600 ms | 1.00 | 1.08 |
| No plan, 100 Mbit/s | 0.966 | 0.976 |

## What the model missed

The model passed, and the first real test of a link at a tenth of its rate failed: 1,028 to 2,006 packets overflowed, for 1,000 that
passed. quinn sends retransmissions as fast as the window allows, past our pacer. They kept the link at three times its
capacity, so the drain round saw 80% loss, took it for random, and the estimate doubled.

| Change, each on top of the last | Effect |
| --- | --- |
| The window narrows to one round trip while the wire is ahead of the rate. A drain round counts only if the round before it was no worse than a probe. | That test passed three times of three. But at a hundredth of the bytes (16 passes), the slowest first payload down took 97 s, against 64 to 77 s before. |
| The window uses the last finished round's round trip, not quinn's, which grows with the queue. A large drop of the estimate ends the current round. Urgent messages may leave once per three bursts even while retransmissions use up the rate. | 31 s. These three were measured only together. We think that the last matters most: the old transport had the same starvation. |

## The other causes

Each has its own case, so each row is one change by itself, apart from the estimator, which all have.

| Case | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Clean | | | 94.9, 95.0% | 94.9, 95.0% |
| 1% loss | | | 94.0, 93.8% | 94.0, 93.8% |
| 10% loss, and a delay that goes from 8 to 300 ms and back | The old rule | The estimator | 51.9, 55.5% | 84.3, 83.3% |
| Jitter of 100 ms | Three overtaking packets counted as a loss | Loss by time only: 150 ms, but at most two more round trips | 15.0, 15.3% | 93.3, 92.9% |
| MTU 1,280 and 600 ms | The first packets had 1,500 bytes, and quinn's black hole detector needs four bursts of loss | Start at 1,280, and probe 1,500 once | 80.0, 53.5%; first payload after 9.9 s | 92.3, 92.0%; 1.9 s |
| MTU 1,400 at 64 kbit/s | The same | The same | 87.2, 17.8%; 13.6 s | 91.2, 88.8%; 1.3 s |
| Two NAT rebindings | Migration was off | On | 77.5, 78.0% | 94.9, 95.0% |
| A tenth of the published rate, 120 s | | | 87.5, 90.6% | 87.1, 89.3% |

**A dialer without an address** got the default window, because quinn fixes a connection's settings before the certificate arrives,
and we looked the peer up by its source address. Now the dialer's first connection id names it, and the receive window follows the
measured rate, which also covers a wrong published delay and dialers of the first release.

**quinn closes a stream with over 1,024 gaps.** Several payload streams would have changed the protocol, and a smaller window would have
capped the rate. Reading unordered and reassembling ourselves changes only the receiver, and also keeps a gap from using up the
flow-control window. At 150 Mbit/s, 600 ms and 10% loss, a pass of 90 s now carries 79.9% of the link, of a possible 86.5%.

**The MTU.** quinn's binary search takes three probes to reach 1,500, or 1% of a pass at a hundredth of the bytes. Its `minimum_change`
makes it try 1,500 at once, and nothing between; 1,400 would save only 0.4% over 1,280.

## What it cost

On links of 20 kbit/s, which a cluster at a hundredth of the payload has, the MTU probe and the smaller first packets delay the first
payload by 0.4 s up and 1.0 s down (medians of 16), and goodput down fell from 85.2 to 84.4%. In the demo with one link at a tenth of its
rate, that link's first payload down came after 9.2 s in five runs, against 4.8 s in three. We did not isolate why; a lost control packet
now waits for a time, not for three later packets.

quinn drops a packet that 129 later ones have overtaken, so 100 ms of jitter is harmless only up to 15 Mbit/s. Packet numbers are
encrypted, so the socket cannot sort them first.

## A floor that no plan can lower

A plan with `2` in a column of bit/s paced both ends at the old minimum of 1 kbit/s, and set their timers to minutes. Raising that minimum
to 64 kbit/s would have flooded a real link of 9.6 kbit/s and cut its dials short. So a plausible rate is still the starting point, and
only the limit has the floor. A rate below 2,400 bit/s is ignored. At a real and published 9.6 kbit/s, the first payloads came after 9 and 14 s.
The other members of that kind were a published delay of an hour, which kept a lost dial from being repeated, and a rate so high that the old
back-off, which stopped at 1/256, could not reach the real one.

## How soon to speed up

Ten further links, each 50 s through a separate relay, old release against new: a real round trip of 2 s that the plan calls 20 ms carried 0.37 and 0.80
of its capacity; 300 ms of jitter, 0.03 and 0.80; a delay that swings between 10 and 290 ms with 5% loss, 0.61 and 0.89; an MTU that shrinks in mid-pass
at 600 ms, 0.75 and 0.85. A return link of 32 kbit/s, a queue of 10 s and repeated outages were within 0.04 of the old release, and no worse.

One got worse: a rate that alternates between full and a fifth every 10 s carried 0.78, against 0.85. We had required four successful probes before the
fast growth. In the model, the share carried in the 10 s after such a recovery was 0.68 with four, 0.74 with two and 0.77 with one, and no steady case
lost more than 0.001, so one is enough. The real link then carried 0.82, still below the old release, which raised its rate by half whenever it saw no
queue. A cycle of four rounds, not eight, gave 0.80 with two probes, but cost 0.6% on a lossy link at its published rate, which is the common case.

## The start of a link at a tenth of its rate

"What it cost" guessed at loss detection. To get a distribution, we slowed every robot of the demo to a tenth (20 kbit/s at its payload scale), which gives
36 first payloads down in three runs. Each row is on top of the last one that was kept:

| Code | Median, worst |
| --- | --- |
| The first release | 15, 22 s |
| The new transport | 22, 35 s |
| A packet threshold again: twice the packets that fit in 150 ms at the published rate, and at least three. Kept. | 20, 38 s |
| The first window from the published round trip, not from the handshake's, which a slow link inflates. Kept. | 20, 32 s |
| A first window of six packets and two round trips; then also a narrower window during overload. Not kept. | 22 and 20 s; up to two links carried nothing |
| Only a round that was large enough to measure the rate may set the round trip. Kept. | 16, 24 s |
| Lower the estimate from the spread of the first few packets. Not kept: 300 ms of jitter then carried 0.70, against 0.85. | 15, 26 s |

So the guess was mostly wrong. A trace showed the cause: the first messages made a round too small to measure the rate, but its queueing delay widened the
window fivefold, and the payload that followed buried the robot's reply. Like the first release, such a link can still miss 20 s.

## A late back-off

The test of a link at a tenth of its rate failed once in 80 runs under load. A trace of the rounds showed two causes.

- **A round that sent little upheld its estimate** for eight rounds, although each later one lost two thirds of its packets. Now, while any of the eight has lost more than
  random loss can explain, each supports only what it really carried.
- **A round's rate ignored the pause after its last burst.** Twenty packets in a round of 73 ms were really sent every 88 ms, so the estimate stayed a fifth too high.

They were measured only together. With 24 copies of the test on two cores, 96 runs each, the overflowed packets fell from a median of 739 and a worst of 2,428 to 360 and 918; the limit is 1,000.
That link's goodput rose from 0.90 and 0.92 to 0.93 and 0.93. No other link of the benchmarks fell, compared with the old code on the same machine or with its published figure.

# Many robots on one radio channel

Thirty robots in a camp discover each other on one channel of 2 Mbit/s, and all need the same 30 observations of 100 KB. At 051559b
none arrived in 90 s. Each of the 435 pairs dialed once a second, and each direction of each link started at 2 Mbit/s and took up to 45% loss for
random. The rate estimator assumes that a pair owns its channel.

Figures are from real processes in one network namespace, whose loopback interface has a token bucket with 100 ms of queue. They are new payload over the
channel's rate, one run each, on a machine with a load of 20 to 70 on 32 cores.

| Robots | 051559b | Congestion control alone | At most four links alone | Both | Both, final constants |
| --- | --- | --- | --- | --- | --- |
| 3 | 92% | | | 92% | 85% |
| 10 | 33% | 60% | 75% | 76%, 81% | 77% |
| 30 | 0% | 9% | 23% | 57%, 59% | 57% |

The script polls every 2 s, which is the difference between 92% and 85%. With 30 robots, about 120 transfers are unfinished when it stops, and count for nothing.

## Congestion control

| Option | Result |
| --- | --- |
| quinn's Cubic | Not built. Its smallest window is two packets, and 120 directions would then keep 240 packets in a queue of 60. It also carries 29% at 5% loss both ways ([transport](transport.md)). |
| A window that only sets the pacer's rate, so that it can be a tenth of a packet | Chosen |

In a packet model, the growth per acknowledged packet of a small window `w` gave:

| Growth | 200 kbit/s at 10% loss: carried | 20 senders: lowest over fair share | 120 senders: offered load |
| --- | --- | --- | --- |
| `0.03 sqrt(w)` | 0.57 | 0.19 | 1.23 |
| `0.06 sqrt(w)` | 0.92 | 0.17 | 1.38 |
| 0.05 | 0.95 | 0.52 | 1.57 |
| 0.08 | 0.96 | 0.45 | 1.77 |

We use 0.05, and `0.08 sqrt(w)` where that is less. We first blamed the unfairness on the model's regular pacing; jitter changed it only from 0.14 to 0.19.

Real links showed two things that the model did not:

- With the wide QUIC window of planned links, the start on a radio of 200 kbit/s lost 173 of 324 packets. The QUIC window is now three times the pacer's.
- At 10 Mbit/s and 1% loss both ways, a pass of 60 s carried 72% up and 62% down. The pacer's own bursts of 37 ms looked like a queue, so every random loss counted.
  Bursts of 10 ms and a threshold of 30 ms in place of 20 ms, measured together, give 82% each way.

**The cost** falls on lossy links without a contact. At 2 Mbit/s and 10% loss both ways, a pass of 60 s carries 69% and 63%, where about 81% is possible after discovery and loss.
A dock of 100 Mbit/s carries 91%. An operator can still publish a contact for a channel that a pair owns.

## Few enough peers

A fixed set of four peers would split a camp into groups that never meet, and a robot sends only what its peer asks for. So links take turns. An idle camp would then
shake hands for ever, so at first a pair that had had its turn displaced nothing for 20 minutes. The audit showed that to be wrong: a robot that restarted in a camp of six found
every slot taken by idle links, and its new hazard reached nobody. Now such a pair only waits for a link that has been idle for 30 s, and a link that fails costs no turn. We considered reserving a slot when a probe is echoed, but robots probe
whether or not they have room, and full robots would hold the last free slots. The slot is reserved by the dial.

After that change, and with one sender per payload and the scans' summaries added, four links gave 30 robots only 23, 31 and 38%. We did not isolate which change cost that.
Three links, run side by side, gave 53, 55 and 55%, so the limit is three.

## A cable beside a radio

| Option | Why not, or result |
| --- | --- |
| The order of `interfaces` decides | Wrong by default, and says nothing about `addresses`. Not built. |
| Compare the round trips of probes | An idle radio beats a full cable, so the link would alternate. Not built. |
| Try each new path once, and remember each path's peak rate | Chosen. 20 MB that need 13 minutes on the radio arrived 4.5 s after the cable came up; 051559b had not finished after 90 s. A full cable tries a newly heard radio once, for about 4 s. |

The dial says that it takes another path than the plan's, so that neither end holds the cable to the radio's published rate.

That was tested only between robots without a plan. With a published radio contact it had two faults. A link that is paced at its published rate builds no queue, so it never
looked full, and the cable was tried only after 56 s, by chance. And every new manifest compared the cable with the radio's contact, and closed it. A published rate now counts
as a limit, and a link remembers which path it takes.

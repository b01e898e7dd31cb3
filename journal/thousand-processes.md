# 1,000 processes against the simulator

928 robots, 60 satellites and 12 stations for two hours, from the independent generator with seed 7304: a ring, one dead station, a restart of each other one every 45 minutes, and a multicast beam.
Speed 5 and payload scale 0.01, on one machine of 32 cores that also ran builds and tests. The nodes took 8 cores on average, 50 GB of memory and about 35 GB of disk, so they needed no second machine.

## The first run, of 0e2c4a62

| Beam of 19 Mbit/s | Entry recall | Saved share | First payloads after 20 s |
| --- | --- | --- | --- |
| Simulated at scale 1 | 0.379 | 0.819 | 0 |
| Simulated at scale 0.01 | 0.276 | 0.757 | 923 |
| Real processes | 0.198 | 0.751 | 338 |

We found four causes:

- **The launcher omitted the first 10 s of requests.** Writing 1,000 clock files outlasted the delay before the start, and a filter for hosts that resume dropped all earlier requests: 399 puts, and every intent that is declared at time 0.
  The report showed 0.052 of the value as "demand not predicted", against 0.002. One host now omits nothing, and writes the files in parallel. No test forces that delay.
- **The checker assumed that a query is sent at its entry's time.** The client was up to 3.9 real seconds late, and a robot's own put, which preceded the query, counted as "not stored". Answers now have `sent_s`.
- **The simulator charged a beam one ACK every 30 ms,** even if two packets arrived in a second. That is 19 kbit/s of a scaled link's 20. It caused 9 late first payloads with a wide beam, and there were none without a beam.
- **Urgent messages starved first payloads.** Control messages do not scale, and up to 418 robots share one satellite. See below.

## Urgent messages and first payloads

A beam served all links' urgent messages before any other byte. With 418 links, those filled it: 136 robots waited six minutes at 82 Mbit/s, which is 2 kbit/s each after scaling.
We first took that for a limit of capacity, and widened the beam to 250 Mbit/s. After the ACK fix, 23 robots still waited 30 s there, so the order was at fault too. We suspect the offers of a joint plan, but did not count the messages by type.

| Option | Result |
| --- | --- |
| First payloads in the rounds of urgent messages | Not built: at the start of each crowded pass, every reply would wait for a packet of each link |
| A fixed quarter of each tick | Not built: a tick can be smaller than a packet |
| A quarter, once urgent messages have filled the beam for 16 packets | Chosen. Simulated at 250 Mbit/s, the latest first payload came after 11 s in place of 30, and recall was 0.410 against 0.411. |

A beam that urgent messages do not fill is divided as before.

## The second run, of ac7f3717

The beam has 250 Mbit/s, which we chose after the first run had failed: that is 6 kbit/s for each of 418 robots after scaling. The narrower beams were not run again. The machine also ran the whole test suite and four simulations, at a lower or equal priority.

| | Entry recall | Saved share | Cleared share | Promise 4 |
| --- | --- | --- | --- | --- |
| Simulated at scale 0.01 | 0.410 | 0.767 | 0.136 | Kept |
| Real processes | 0.353 | 0.723 | 0.099 | **Broken:** 2 of 8,780 first payloads after 21 s, and one payload overtaken for 6.9 s, all on one satellite at one time |

The other four promises were kept, and every put was accepted. **Both gaps miss the target of 0.02, and we have not traced them.** The emulator dropped no packet, and its mean lag was 1.5 ms; the nodes took 8.6 cores. So the machine was not the evident limit, and more machines would not have answered the question.
At this scale, headers and control messages fill much of each link: the simulator's cleared share is 0.98 at scale 1. Any error in its model of those bytes is a hundred times larger than in a real fleet. That is the first thing to measure.
"Demand not predicted" is still 0.032 against 0.002, so the omitted intents explained only a part of it in the first run. Headers arrived after a median 140 s, against 49 s.

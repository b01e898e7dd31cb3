# 1,000 processes against the simulator

928 robots, 60 satellites and 12 stations for two hours, from the independent generator with seed 7304: a ring, one dead station, a restart of each other one every 45 minutes, and a multicast beam.
Speed 5 and payload scale 0.01, on one machine of 32 cores that also ran builds and tests. The nodes took 8 cores on average, 50 GB of memory and about 35 GB of disk, so they needed no second machine.

## The first run, of 0e2c4a62

| Beam of 19 Mbit/s | Entry recall | Saved share | First payloads after 20 s |
| --- | --- | --- | --- |
| Simulated at scale 1 | 0.379 | 0.819 | 0 |
| Simulated at scale 0.01 | 0.276 | 0.757 | 923 |
| Real processes | 0.198 | 0.751 | 338 |

Four causes, of which none was in the nodes:

- **The launcher omitted the first 10 s of requests.** Writing 1,000 clock files outlasted the delay before the start, and a filter for hosts that resume dropped all earlier requests: 399 puts, and every intent that is declared at time 0.
  The report showed 0.052 of the value as "demand not predicted", against 0.002. One host now omits nothing, and writes the files in parallel. No test forces that delay.
- **The checker assumed that a query is sent at its entry's time.** The client was up to 3.9 real seconds late, and a robot's own put, which preceded the query, counted as "not stored". Answers now have `sent_s`.
- **The beam was too narrow for control messages, which do not scale.** It had 190 kbit/s for up to 418 robots. Even at 82 Mbit/s, or 2 kbit/s per robot after scaling, urgent messages filled it for nine minutes.

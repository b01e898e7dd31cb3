# A cluster on several hosts

A killed process keeps its page cache, so only a machine that loses power tests the syncs. The launcher then dies with its
nodes, and with it everything that it knew about the run.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Matching keys | `cluster prepare` creates the fleet once and gives each host its own nodes' bundles. | Keys derived from a shared seed: every host could then sign as any node and as the operator. |
| History | A log per host. A run on one host is judged from the same log. | A second judge for merged runs. |
| Event logs | Opened with `O_DSYNC`, so a power loss looks like a kill. It is off elsewhere, because it adds a sync per event; that cost was not measured. | Periodic syncs: the replay would have to guess the lost tail of a sender and its receiver. |
| Link model | On the sender's host; for half duplex, on one host for both directions. | A central emulator, which cannot lose power. |

A station refetches what it loses, so its final store hides a missing sync. The replay therefore counts a second whole,
non-duplicate reception of an alias as a loss.

## Power losses and kills

40 robots, 60 satellites and 6 stations, at speed 10 and payload scale 0.05, with robots capturing at the mission's rate.
A power loss of a virtual machine killed its processes and dropped the unsynced writes of the ext4 volume that held both node
data and logs. It tore no block. Each of six 2-core hosts had a station, 10 satellites and 6 or 7 robots, and restarted after
2 real seconds. The times were random.

| Run | Acknowledged puts | Saved | Copies lost on robots, stations | Promises | Slowest first payload |
| --- | --- | --- | --- | --- | --- |
| 60 host power losses in 2.5 hours: 42 alone, and all six hosts three times | 15,553 | 12,924 | 0, 0 | kept | 12.4 s |
| 60 more: all six hosts ten times | 15,583 | 12,959 | 0, 0 | kept | 6.5 s |
| Control without the segments' `fdatasync`: 2 power losses, 3 hosts, 24 minutes | 2,437 | 1,215 | 1,452, 3,852 | 1, 2 and 4 broken | 60.9 s |
| 300 kills of nodes in contact, 100 per role, on one host in 2 hours | 12,650 | 12,114 | 0, 0 | kept | 19.7 s |
| The same, once a restarted node reset its peers' connections | 12,650 | 12,118 | 0, 0 | kept | 13.3 s |
| With the planner, 2 hours: 103 host power losses, 25 alone and all six hosts 13 times; seed 2 | 11,708 | 11,198 | 0, 0 | kept | 9.9 s |
| The same, seed 21 | 11,565 | 10,836 | 0, 0 | kept | 7.0 s |
| With the planner, 300 kills; seed 2 | 12,570 | 11,778 | 0, 0 | kept | 7.2 s |
| The same, seed 21 | 12,451 | 11,487 | 0, 0 | kept | 6.1 s |

The independent scorer knows only of the scenario's faults, so it counted 341 puts and 2 entries during power losses as
unexplained. With the run's `downtime.csv` as `kill` faults, it found no violation.

In the control, the checker reported 558 puts as lost at their origin while unsaved.
A first control disabled every sync. That emptied `node.toml`, so no node restarted, which showed nothing about the store.

## 472 nodes on twelve hosts

Three hours at speed 10 and payload scale 0.01, on 4-core hosts in two groups with a real delay between them. Two hosts lost
power and node data for ten scenario minutes, and a third for the rest of the run: 118 nodes, three stations among them.
The logs were on tmpfs and survived. Each run used a later build, and the third other machines.

| Real round trip | Hosts lost at | Recall | Saved share | First payload median, p99, max | Over 20 s, of 5,100 | Query p99, max |
| --- | --- | --- | --- | --- | --- | --- |
| 20 ms | 4,120 and 9,800 s | 0.568 | 0.807 | 6.2, 11.8, 21.1 s | 1 | 19, 24 ms |
| 40 ms | 3,900 and 9,800 s | 0.567 | 0.798 | 6.5, 13.9, 21.3 s | 4 | 42, 74 ms |
| 40 ms | 4,680 and 10,540 s | 0.553 | 0.776 | 6.4, 16.0, 24.5 s | 12 | 65, 261 ms |

The count of open contacts peaks near 3,900, 9,800 and 10,500 s. Promises 1, 2, 3 and 5 held, but the run is shorter than two
cycles, so no deadline of promise 5 or of a recovery fell inside it. **Promise 4 did not hold.**

The scale is most of the cause: it leaves a robot 20 kbit/s for a handshake and control messages of full size. With 1,920 short
passes on one host and no faults:

| Payload scale | First payload median, p99, max |
| --- | --- |
| 0.01 | 5.2, 11.0, 17.2 s |
| 0.03 | 1.8, 4.4, 7.2 s |
| 0.1 | 0.7, 3.2, 6.2 s |

In four of the five late links of the first two runs, the satellite finished the handshake 5 to 6 s after the robot. In the third
run, 11 of the 12 had a connection that opened and was replaced 2 to 6 s later. That build had gained a timeout for unconfirmed
handshakes, the likely cause, which was not confirmed. Nine of the 12 ended at one satellite whose host had a load average of 13.

The replaced connections were a race in the dialer: see "A second dial" in [transport.md](transport.md). Three runs at 40 ms
followed that fix. The first had the last defect listed below, and duplicated every retransmitted handshake datagram.

| Seed | Hosts lost at | Recall | Saved share | First payload p99, max | Over 20 s, of 5,200 | Query p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3,950 and 9,850 s | 0.592 | 0.802 | 11.1, 23.6 s | 2 | 18 ms |
| 1 | 4,000 and 9,850 s | 0.587 | 0.802 | 12.8, 17.4 s | 0 | 17 ms |
| 21 | 3,930 and 10,460 s | 0.612 | 0.792 | 10.1, 13.4 s | 0 | 21 ms |

The second run's worse p99 looked like a regression. But its slow links were concentrated on a few pairs of hosts, whose
clocks had drifted up to about 100 real ms apart. The answer to the first dial then left before the satellite's emulator had opened the link.

## Defects of the testbed

- Host clocks differed by up to 40 ms, so arrivals were logged before their departures and the replay dropped them: 152,743 false
  "sent before received". It now looks ahead by the run's tolerance. The first fix counted those arrivals twice, which the rule
  "payload bytes above wire bytes" caught.
- The last launcher's emulator counts were left out of the merged total, so a run on one host reported no packets.
- One restart took 18 s on a busy shared disk. The launcher called `syncfs`, and now syncs only its own files.
- A resuming host's emulator dropped every packet until its last node was up, while each node counted as running from its own
  start. Their first dials failed, which cost 6 s. The links now open first. No test covers this.
- The clients of a resuming host had the same gap: they began when its last node was up, so a query in between was never sent, and counted against
  promise 3. They now run while the nodes start. We found this in the code, and did not reproduce the one failed query.

# The link emulator

## Problem

Real processes need links that follow a schedule, without root, for up to 1,000 nodes and for 400 links that all end at
one satellite: 133,000 packets a second. An emulator that falls behind must not be mistaken for a slow node.

## Choices

One design was built and measured. The alternatives below were rejected on paper.

| Question | Choice | Rejected |
| --- | --- | --- |
| Addresses | One socket per node; the source address names the sender | A socket pair per link needs 56,000 pairs for 928 robots and 60 satellites. Network namespaces with netem need privileges. |
| Free ports | The emulator binds `127.0.0.1:0`, and the node binds that port number on `127.0.0.2` | Binding, closing and passing on a port races with every other process, again at each restart. |
| Schedule | Each packet looks up its contact by time | A timer thread that opens and closes links adds its own lag. |
| Threads | Ingress by socket, egress by direction | Sharding by socket alone puts all 400 uplinks of one satellite on one thread, and sending is the expensive half. |
| Packet time | The kernel's receive timestamp | The time of the read turns a stall of the emulator into a burst, then into queue drops that look like the sender's fault, and hides the stall from the lag measure. |
| Batching | Packets that are due in the same 0.5 ms leave in one segmented send | Holding a burst until its last packet is due would save system calls, but delays the first of six packets by 30 ms at 2 Mbit/s. |

## Measurements

`emulator_throughput`, 5 s, single runs, 32 cores. CPU time includes the benchmark's senders.

| Links, speed, burst | Packets/s | Share of offered | Lag mean, max (ms) | Cores |
| --- | --- | --- | --- | --- |
| 400, 1, 1 | 133,000 | 99.8% | 0.6, 3.2 | 4.8 |
| 400, 1, 6 | 133,000 | 99.8% | 0.5, 2.8 | 2.4 |
| 400, 1, 6, limited to 2 cores | 132,000 | 99.3% | 8.3, 26.7 | |
| 400, 4, 6 | 532,000 | 99.8% | 1.1, 13.8 | 6.5 |
| 12, 60, 10 | 240,000 | 99.9% | 0.4, 5.0 | 2.4 |
| 100, 60, 10 | 1,938,000 | 96.9% | 2.0, 22.0 | 8.4 |

At speed 1, 82% of the CPU time is in the kernel: packets of one link are 6 ms apart, so each needs its own send. In the
last row receive buffers overflowed. The kernel counts a dropped coalesced burst once, so 30,170 reported drops stood
for about ten times as many packets: the drop bound is lenient for senders that batch.

## The queue

`--payload-scale` shrinks rates but not packets. At 0.01, 100 ms of a robot's link is 250 bytes, less than one packet.
The queue is therefore sized from the unscaled rate. Its floor was 3 packets at first, and was raised to 8 to match the
transport's smallest window.

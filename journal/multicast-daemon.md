# Multicast in the daemon

## Problem

[The core](multicast.md) joins equal deliveries, and the simulator showed what that gains, but a running satellite sent every copy. The daemon needed a group whose datagrams anybody can lose, repeat,
alter or forge, on networks that may drop all of them, with bounded memory and no setting on a robot. `cairn-node/src/link/multicast/mod.rs` has the protocol. Figures are of real processes unless stated.

## What changed from the first specification

That had each receiver told of a transmission before its symbols, and report its losses "50 ms after the last symbol was due". The options below were judged by reasoning, and only the chosen ones were built.

| Question | Options | Choice |
| --- | --- | --- |
| When does a robot know that a transmission is over? | A timer from its start | Rejected: better turns stall a transmission for seconds, so no symbol has a due time. |
| | A message at the start and one at the end | Rejected: twice 93 bytes per receiver, which for a note of 2 KB to 100 robots is nine times the note. |
| | **One notice, after the last symbol** | Every subscriber buffers the latest 8,192 symbols, whoever they are for. A robot has no state for a transmission until it is over, so one that fails or is abandoned needs no message. |
| What names a symbol? | Epoch, datagram number, transmission and index: 16 bytes | Needed only if transmissions interleave. |
| | **One number: 8 bytes** | A transmission is a range of numbers, and is not interrupted. So a long range goes in parts of about a second of the beam. An old key just fails its tag. |
| How is a forged symbol found? | By the store's chunk hashes | Rejected: a member could replace the whole content by another signed payload, or change its class. |
| | **A hash of 16 bytes in the notice,** and then the store's checks | It replaces the alias and range there. After a mismatch the robot leaves the group for the rest of the link, so a forger costs each robot one transmission. |
| Who gets the key? | Every linked robot | Rejected: joining a group pulls all of it across a metered link. |
| | **Those that subscribe** | A robot with a budget, or of 0.4.0, is sent nothing, and without a subscriber there are no probes. It costs half a round trip. |
| What does the satellite keep for repairs? | The content until all receivers have answered | Rejected: a silent robot holds memory, and 100 robots answer each transmission. |
| | **The last 6 MB, and else the disk** | Only a robot that lacks symbols answers. A queued repair holds a list of ranges, not bytes. |
| How large is a symbol? | 1,440 bytes | Rejected: it exceeds an MTU of 1,500 under IPv6, and a path of 1,280 would pass the probes and no symbol. |
| | **What QUIC has found for the smallest path** | 1,448 bytes under IPv4. Lost symbols also count in a robot's share. |
| How many probes? | 30 a second | They would be 23% of a beam of 64 kbit/s, so they take at most 2%. |

The simulator charges these sizes. It still interrupts a transmission at any packet, sends the notice first, and does not charge the uplink for requests.

A receiver that has left the group by the time of its part gets an ordinary transfer, and so do all if their shares add up to at most 1. So a network that drops multicast costs the probes, 0.2% of 8.2 Mbit/s.
If it starts to drop in mid-pass, it costs one more copy of what is sent in the next 4 s.

A repair precedes all transfers that start after its multicast, which would otherwise starve a slow link.

The daemon has no erasure code, because [coded repair did not raise simulated recall](multicast.md#repair).

## Addresses

| Option | Outcome |
| --- | --- |
| A group and an interface in every `node.toml` | Rejected: 400 files to keep equal. |
| Source-specific multicast | Needs no allocation, but needs IGMPv3 on every switch, and fails behind the satellite's NAT. Not built. |
| **A group per satellite, named in the invitation, on the interface of the route to the peer** | A connected UDP socket tells that route without sending. A satellite with links on several interfaces uses that of most subscribers. |

A link on a loopback address has no group, so a fleet on one machine sends no multicast to its network.

## The emulator

A satellite's datagram to its own public address crosses the beam once, and then each robot's link. It goes to a second socket of the robot: on the QUIC socket, a node without the key would answer with stateless resets.
The emulator cannot see who has granted a transmission, so the links' `wire_bytes` take that from the satellite's event log. The beam's usage is still counted by the emulator alone.

## Measurements

One pass over robots that fill their uplinks, at real speed and size and 1% loss, one run per row, on a machine of 32 cores with a load of 50 to 145:

| | Payload per byte of the beam: simulated; real | Beam used | Latest first payload, s |
| --- | --- | --- | --- |
| 12 robots, 3 Mbit/s, 20 s | 5.64; 5.37 | 0.96; 0.98 | 0.8; 0.5 |
| 100 robots, 8.2 Mbit/s, 80 s | 19.8; 20.1 | 1.00; 0.96 | 0.9; 2.6 |
| The same again | 19.8; 19.5 | 1.00; 1.00 | 0.9; 2.7 |
| The same by unicast | 0.774; 0.786 | 1.00; 0.99 | 1.0; 2.8 |
| 12 robots, once the core planned the members' deliveries together | 6.80; 6.12 | 0.95; 0.98 | 0.8; 0.5 |
| 100 robots, likewise | 21.3; 21.7 | 0.99; 0.95 | 1.0; 2.7 |

These robots all enter the few valleys of the demo, so they share far more than a fleet does. In the third and fourth row, with the test profile, the satellite took 0.20 cores and 111 MB
against 0.21 and 103 by unicast. A robot took 0.02 cores and 63 MB against 0.01 and 49. In the last row, the satellite took 0.20 cores and 125 MB.
We did not find out why two of the three large runs left 4 to 5% of the beam idle.

A generated fleet of 40 robots, with slow passes, a beam of 1.23 Mbit/s, a quarter of the payload sizes and eight times the speed, got 3.64 payload bytes per byte of the beam, and 0.74 by unicast. The simulator gave 3.24 and 0.73;
it then charged 30 probes a second, 5% of that beam. A longer run at twelve times the speed, under a load of 128, used only 0.83 of its beams, and 34 first payloads of one pass were late in both directions.
That pass's uplinks also carried a quarter less, so we blame the host, but did not repeat that run. An independent scorer's audit of its beams and transfers found nothing else.

Between network namespaces on a bridge, IPv4 and IPv6 multicast and IPv4 broadcast each served four robots with one copy, beside a robot that heard nothing and one with a budget or of 0.4.0.
A stranger answered every datagram with a repeat, a renumbered copy and random bytes, and the satellite's bytes left no room for a repair. A satellite of 0.4.0, one that was killed in mid-transfer, a path of 1,280 bytes,
the address 255.255.255.255 and a link-local IPv6 group were tried once each, and every robot got everything.

### Independent tests

That late pass did not recur. At the same speed and sizes, under loads of 60 to 125, one run each:

| | First payloads; the latest, s | The emulator's largest lag, ms |
| --- | --- | --- |
| 40 robots and 12 satellites for 1.2 h | 200; 10.4 | 69 |
| One pass, in which 17 robots start at once | 82; 4.0 | 25 |
| That pass by unicast | 82; 4.5 | 15 |

At that speed, 20 s are 1.7 real seconds, so a stall of the host remains the likely cause, but is not shown.

Four robots in network namespaces fetched 23 payloads, 18 MB in all, over a beam of 8 Mbit/s, once per row. In most rows, the bridge dropped the group's datagrams to a random robot for 50 to 100 ms at a time. Every listed payload had the right bytes.

| Fault | Until all had everything, s |
| --- | --- |
| None, and no drops | 20 |
| Drops of up to 1.3 s | 35 |
| Puts on two robots discard their downloads; the other two count | 28; each put took 0.1 s |
| Uploads of 32 MB to a satellite of 30 MB | 29 |
| A robot cannot join the group, and no drops | 39 |
| Two satellites, with their own groups; with one address | 24; 23 |
| A robot pauses for 4 s | 28 |
| Five new plans change or remove the beam | 40 |
| The satellite is killed twice, and has three different keys | 48 |
| Every payload is damaged on the satellite's disk | No link closed, but the satellite did not fetch them again within 100 s of the same link. By unicast it did not either. |

No run showed an eviction of a payload whose multicast had started, or an unreadable repair. Two satellites each deliver a part that the other does too: the robots stored up to 21% more than 18 MB.

**A wrong guess.** The first link tests expected one new payload on an idle beam to be multicast. The core then ranked jointly only after a poll had found grants, so the first robots to grant got it by unicast:
eight robots took 3.5 to 4.5 copies of three payloads.

# The daemon's beam, and the ACKs of uploads

## Problem

A satellite acknowledged each upload about every 28 ms. With as many robots per bit as 180 have under 8.2 Mbit/s, that took 24% of the beam at 0.5% loss and 33% at 10%.
All figures are of real processes, one run each.

## Why the ACK frequency extension is not enough

We expected to raise two numbers in `AckFrequencyConfig`. The source of quinn-proto 0.11.19 shows why that fails:

| Option | Result |
| --- | --- |
| The robot requests a longer delay | quinn caps the request at the round trip, or 25 ms. |
| The satellite advertises a large `min_ack_delay`, which overrides the cap | It is a constant in quinn, so the TLS session would have to rewrite the transport parameters. It is fixed at the handshake, and a robot of 0.4.0 still asks for an ACK per 16 packets and per loss: 11% of the beam, computed. Not built. |
| Block the socket for that connection | quinn's driver keeps the stale packet, and sends a fresh one behind it. Not built. |
| Drop small packets at the socket | Encrypted packets do not show whether they hold only an ACK. Not built. |
| Call `poll_transmit` later | Needs [a loop of our own](packet-loop.md), and nothing from the robot. Kept. |

## The hold

The satellite handles incoming packets at once, and only delays what QUIC would send by itself. The interval follows the number of links on the beam. Three details come from reading how a sender reacts:

- A sender with a window of two packets, as after a late handshake, would send two per interval. So a pause in its packets ends the hold, which also precedes its probe timeout.
- The rate estimator takes a rising round trip within a round for a queue. Held ACKs make a sawtooth, and one with about the period of a round would keep its phase for many rounds. So each hold has a random length.
- A robot of 0.4.0 sizes its window by the mean time to an ACK, which it knows only after half a second. So the hold grows with the link's age.

We did not measure them one by one. Six uploading robots under 273 kbit/s, for 20 s:

| Robots | Satellite | Loss | Share of the beam | Uplinks' wire rate |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0.4.0 | 0.5% | 24.4% | 0.998 |
| 0.4.0 | New | 0.5% | 4.4% | 0.999 |
| New | New | 0.5% | 4.5% | 0.999 |
| 0.4.0 | 0.4.0 | 10% | 32.9% | 0.999 |
| 0.4.0 | New | 10% | 5.6% | 0.987 |
| New | New | 10% | 5.4% | 0.982 |

At 10% loss each ACK lists more gaps, and so exceeds the 72 bytes that the interval assumes. The link test, with 16 robots behind the emulator, gives 3.3%.

The hold now grows with the size of the last ACK. Its own gain is small. The link test with six robots under 273 kbit/s gives 3.9% at 10% loss with it and without, and 3.3% at 0.5%.
With real processes and no downloads, all of the satellite's bytes in a pass of 60 s, control messages and handshakes included, fell from 8.9 to 8.4% of the beam at 10% loss, and from 7.2 to 7.0% at 0.5%.
We did not repeat the table's own measurement, whose method was not kept.

## One bucket for all wire bytes

A queue of datagrams in front of the socket would also hold the rate, but QUIC would take the wait for a round trip, and the ACKs in it would be stale. Instead a connection is not asked for packets while the bucket is empty.
With 180 robots that arrive at once, 99.9% of the beam was used and no packet overflowed its queue. Every first payload came within 2.6 s. The answer to a dial is no longer sent twice on a beam, unless the loss is high.

## The whole carrier for one robot

A second bucket holds each link's mean to its contact's rate, and the rate estimator finds the peak. At first the estimator started with the carrier as its limit, and so began at 2.5 times the contact's rate.
On a link at a tenth of the published rate, one first download then took 15 s, against 3.9 s without a beam. The limit now rises only after a round has carried 80% of the contact's rate. The worst of six such starts took 6.8 s.

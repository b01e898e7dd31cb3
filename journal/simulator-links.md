# Modelling links without packets

## Problem

Two days of the mission's fleet move tens of terabytes, which is tens of billions of packets. But a robot's uplink is
nearly 90% loaded, so a few percent of uncharged overhead decide whether its backlog drains. Wire bytes must be within
5% of real processes.

## Decision

Each direction is a queue of wire bytes that is advanced only when something touches it. Headers and loss are factors on
a transfer's length. ACKs are charged to the opposite direction when a batch arrives, and keep-alives follow from idle
time, so an idle link costs no events. Because the schedule and the faults are known, every connection's opening, stalls
and cut are computed before the run; the two ends then share no mutable state. Per-packet events were not tried.

The state machine sends each record as its own message. Charging a packet and an ACK for each would overstate control
traffic, so consecutive messages to one peer share packets, up to 8 KB, as they do on a QUIC stream.

## The constants in release 0.3.0

| Part | Model |
| --- | --- |
| Handshake | 1.5 round trips and 2,200 bytes each way, retried after a loss. After a fault, up to 1 s until the redial. An unpublished contact first waits up to 4 s for discovery. |
| Packets | 57 bytes of headers in each 1,500. Payloads also carry their real frame, and messages a 4-byte prefix. |
| Loss | Wire bytes are divided by `1 - loss`. Control that loses a packet, by a seeded draw, waits for the retransmission. |
| ACKs | 58 bytes in the opposite direction per 16 packets or 25 ms, and per loss. Per more packets where they would take over 5% of that direction. |
| Keep-alives | 58 bytes each way, 2.5 times per idle timeout, while the direction is idle. |
| Half duplex | Each end sends at the share that its node sets. Shares that sum to more than 1 are scaled down. On an unpublished contact no node sets one, and the directions with a backlog share the air time. |
| End of a link | Silent. Nodes learn of it after 5 s plus 8 round trips. The whole chunks of a cut transfer are then stored. |
| Batching | A sender is polled for one second of air time at once. The receiver stores each batch when it ends, up to 1.5 s after its first transfer arrived. `transfers.csv` has each transfer's own times. |
| Between stations | Messages and batches are handed over at the next multiple of 0.5 s, so that stations can run in parallel. |
| Crowded nodes | The same applies to a full-duplex link that overlaps 48 or more of one node's links, except in its first and last 3 to 13 s. |

## Calibration

The first comparison ran 4,000 s with 5.7 MB of traffic on a cluster at speed 20. The simulator charged 5.1% more, most
of it on the idle link between the stations (128 KB against 24 KB in one direction). That is an effect of acceleration:
the daemon's timers keep real-time floors, so it sends fewer keep-alives per scenario second. A nearly idle, accelerated
scenario is thus a poor test of agreement.

The second comparison ran at speed 1. It showed that the first guess of 3,500 handshake bytes each way was too high
(4,023 and 3,759 bytes on the empty pass), and the constant is now 2,200. The table has the values after that change, so
the row of the empty pass is a fit and not a test.

| Direction | Simulated wire bytes | Real wire bytes | First payload after the contact's start, simulated and real |
| --- | --- | --- | --- |
| Empty pass of 1.5 s, both directions | 5,182 | 5,195 | |
| Upload at 2 Mbit/s, 0.5% loss | 10,468,107 | 10,470,690 | 0.06 s, 0.10 s |
| Its ACKs and control | 88,336 | 94,794 | |
| Satellite to station at 150 Mbit/s | 10,413,094 | 10,414,001 | 0.04 s, 0.05 s |
| Its ACKs and control | 29,078 | 19,901 | |
| Station to station | 10,416,573 | 10,419,882 | 61.5 s, 60.3 s |
| Its ACKs and control | 31,924 | 30,810 | |
| Both directions saturated: up | 6,068,356 | 6,055,233 | 0.06 s, 0.09 s |
| Both directions saturated: down | 6,069,026 | 6,057,607 | 0.07 s, 0.10 s |
| Total | 43,589,676 | 43,568,113 | |

The model overstates ACKs on the fastest link by 0.09% of its payload. Replication starts 1.2 s late, which is the cost
of the steps in [simulator-scheduling.md](simulator-scheduling.md).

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

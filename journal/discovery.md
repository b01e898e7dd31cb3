# Finding peers that the plan does not announce

The first release sent a beacon to planned peers every 60 s, and none to others while the plan had a contact within a cycle. A pass that
opened 60 s early was unused for 54.6 s. Two robots without addresses could never link.

## Peers with an address

| Option | |
| --- | --- |
| A beacon to every peer every 4 s | 580 bytes a second for a robot, all day. Not built. |
| Every 4 s within 10 minutes of a contact, and five beacons a second over all the others | Chosen. The early pass carries payload after 2.7 s. An omitted satellite is found within 15 s, for 160 bytes a second. |

## Peers without one

| Option | |
| --- | --- |
| mDNS | It would need a responder's cache, and announces only on a change of interface or after a query that backs off. Coming into range is neither, so we would poll anyway, with packets ten times the size. Not built. |
| The old beacon, to a group; dial its source | Four forged bytes would draw several kilobytes of handshake to any address. Not built. |
| A probe of 16 bytes to a group, and a cookie that the source must echo before it is dialed | Chosen. It costs one more round trip, which is milliseconds at short range. |

The group is link-local IPv6, because every interface has such an address without DHCP, which an ad hoc radio lacks, and because the scope
of the destination selects the interface. For an IPv4-only radio, `addresses` takes a broadcast address. The probe leaves from the link's own
socket, so its source is the address to dial, and robots keep their ephemeral ports.

Letting whoever hears a probe dial would make both dial at once, and each new connection replaces the other. So the rule of who dials stayed.

It is off by default: it transmits every 4 s, and a node cannot know which interface is a metered modem. The interval follows from the target
of 10 s: a new interface needs up to 2 s to confirm its address, and one probe may be lost.

The group is joined again at every probe, because a radio that is switched off to save power comes back as a new interface. The kernel keeps
the old membership until it is left.

## The rate of a link without a plan

The transport finds it ([rate-estimation.md](rate-estimation.md)). The state machine still planned 300 s at 2 Mbit/s, and planned again only after
240 s, so a dock of 100 Mbit/s carried 75 MB down and then idled: 0.26 of a 30 s contact in the simulator. Uploads were unaffected, because a robot
queues its whole backlog.

The existing measurement could not see this. It runs only while grants are waiting, and a fast link never leaves any. Having the driver report its
estimate would have needed the same in the simulator. So the budget now also measures plain throughput, which is a lower bound, every 2 s, and a rise by
half makes a new plan due at once. The same contact is then full from the end of discovery.

## When both dial

A review found two nodes that opened 50 links in one pass and carried nothing. Their address lists disagreed, so both dialed, and each let the later
connection replace the earlier: each closed the one that the other had kept. Both now keep the connection that the lower id dialed, if it is recent.

# One scheduler per beam

## The problem

With 8.2 Mbit/s divided equally between a satellite's robots, `field` scores 0.51 granted and 0.44 chosen in a prototype's runs of 400 robots for 12 hours, against 0.76 and 0.91 with a channel each.
That prototype served the highest score on any link and reached 0.639 and 0.610, but charged nothing for control traffic, and gave the beam to one transfer at a time at no link's rate.

All figures here are simulated: seed 1 of the independent generator, 400 robots for 12 hours, the stations merged into two, and "chosen" by the chooser that did not know beams. One run each; differences under 0.005 are noise.

## The design

The daemon's data path runs on another thread than the state machine, so the scheduler has two parts. `Node::poll_beam` decides about eight times a second which transfers start, and
`BeamDivider` divides each tick's bytes without the node.

| Question | Options | Choice |
| --- | --- | --- |
| Who decides between links? | The byte level alone, over each link's read-ahead | Rejected: 180 transfers would be committed and read long before their turn, and none could become a multicast. |
| | The beam holds all plans, and feeds the links' queues | Rejected: idleness, arrivals and promise 4 all read the link's queue. |
| | **Links keep their queues, offers and grants; the beam merges their heads** | A poll reads one head per link. |
| How many start? | **Enough to fill 300 ms, each link counted at its own rate** | About five. A stalled link counts as zero, so it never idles the beam. |
| First payloads | Whole, ahead of the rest | 180 of 1 MB take three minutes, whatever their value. |
| | **The first chunk, a packet per link in turn** | All of 180 start within 4 s. The rest competes by its score. First chunks take 1.8% of the beam's payload. |
| Headers and records | **Half of the bytes while both wait, as on a link** | I expected a tenth of the beam, and a share to tune. All messages to robots are 0.5 GB in 12 hours, under 1% of it. |

| `beam-unicast` | Recall | Header recall | Cleared share | Payload per byte of the beam | Latest first payload |
| --- | --- | --- | --- | --- | --- |
| Granted; `field` | 0.634; 0.760 | 0.890; 0.890 | 0.907; 0.907 | 0.916 | 5.1 s |
| Chosen; `field` | 0.603; 0.907 | 0.944; 0.944 | 0.976; 0.972 | 0.903 | 5.0 s |

The simulator charges acknowledgements at 4% of the beam; real daemons take 3.3%. Ticks are 1/16 s, and cost no CPU time that a run shows.

## What was wrong at first

The fault search and the [check of the beam's order](../docs/checker.md) found all but the first.

- **Half for bulk messages, by a debt per tick.** With ticks below one packet, they got 8%. The divider now keeps a balance of the bytes really sent.
- **Started transfers served in the order of their start.** On a beam of 1.2 links, a payload of a hundredth of the score took three quarters of it, because the better link sent short ranges. They go by priority now.
- **That stalls a low transfer, and whatever waits behind it on its link,** for up to 39 s. So a higher transfer starts behind it and lends it its turn. A threshold of twice the score left waits of 18 s.
- **A long transfer kept higher ones from starting,** for 13 s on a thin beam. Only higher turns now count against a start. Recall did not change.
- **Grants were returned and offered again every minute,** as on any link. On a beam most wait that long, so a robot's budget was charged several times, and each renewal was a gap in the order. Outside a multicast group they now last ten minutes.
  The unused grants at the end of a pass still count against a budget: about three payloads.

## What did not help

Measured with [multicast](multicast.md), on the granted schedule unless stated.

| Change | Gain |
| --- | --- |
| Robots forecast as for scarce downloads | About 0.005, and a tail lower by 0.03 |
| The satellite halves later entries, and discounts distant ones | 0.002; 0.003 chosen |
| Stations expect an earlier satellite to deliver with 0.4 in place of 0.85 | None, or a loss of up to 0.008 |
| Redundant payloads and occupied areas at a fortieth of their weight | 0.001 |

A score is compared across robots here, so a factor that only means to reorder one robot's payloads takes other robots' bytes. A factor of 40 on all scans of unmapped ground cost 0.025 granted, and 0.10 chosen with multicast,
until it was [limited to compact scans](map-before-hazard-payloads.md). Removing it from those too gains at most 0.001.

## Long transfers

A higher payload still waited for the rest of a transfer that its link had begun. On a link at 0.44 of its rate, higher turns stretched a 3.4 MB scan of little value from 32 to 62 s. Unicasts now start in [ranges](beam-order.md#ranges).

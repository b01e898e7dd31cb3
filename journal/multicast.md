# Multicast on a beam

This entry has the core's decisions, and [another](multicast-daemon.md) the daemon's protocol.
Figures are simulated as in [the scheduler's entry](beam-scheduler.md), on the workload `beam`.

## The design

No control message changes. A driver names the robots that hear its group, and the share of the datagrams that each hears. Transfers that `poll_beam` returns with one turn are one transmission, and the driver completes it for each receiver.

- **Joint scores.** Every 2 s, and within 250 ms of a new plan, each member's deliveries get the sum of all members' own scores, weighted by their reception. The best payload is then near the head of every queue that has it,
  and granted before its turn. Members' windows cover 3 s of the beam. Their batches of arrivals end together.
- **The sum is only a bound.** At the head of the beam it is computed again from the robots that have granted and can receive. If it has fallen, the payload goes back.
- **A lossy receiver takes part** only if its own score pays for its repair at the beam's price, the score at which the queues exceed the rest of the passes. Horizons of 0.15 and 2 times that gave the same recall.
- **A contact's volume** goes to the robot's own highest scores, with 0.3 of the remaining time kept for arrivals. Its other deliveries are withheld.
- **Not members:** robots with a download budget, because every packet of a transmission would count against it, others' repairs too; half-duplex links, which the fault search found 3 to 8% above their capacity; links outside the plan.

| | Granted | Chosen, beams unknown | Chosen [for the beam](../docs/plans.md#beams), in an early version |
| --- | --- | --- | --- |
| Unicast | 0.634 | 0.603 | |
| Multicast, by the highest own score | 0.676 | 0.753 | |
| By the sum | 0.679 | 0.754 | |
| And aligned arrivals, prompt ranking, waiting for replies, turns by priority | 0.682 | 0.761 | 0.825, tail 0.66 |
| Payload per byte of the beam | 2.2 | 7.0 | 5.5 |
| The prototype | 0.693 | 0.797 | |

These runs had coded repair, and no price of contacts' volumes. The independent scorer's audit passed on traced runs of `beam-unicast` chosen, and of `beam` granted and chosen for the beam.

The prototype gave a slow robot a whole payload for nothing with the probability of its rate factor. Here it loses single packets, and a fifth of all passes are slow. Of a chosen plan's beam, 0.82 are source bytes, 0.04 packet headers,
0.05 control traffic and 0.09 repairs. Only 3.5% of the source bytes repeat a payload within a sweep, so little is left for the order to gain. Discounting a robot's first minute, so that neighbours who rise later share its payloads, lost 0.001.

## Why the prototype's sums lost

It summed the scores of unoffered payloads only. A granted copy kept its sum after the others had been served, so every robot that had missed a transmission got one of its own at the rank of the whole crowd.
Planting that defect here lowers the chosen plan from 0.761 to 0.623, and the payload per byte from 7.0 to 4.6. The prototype lost 0.07; I did not rerun it with the correction.

I expected correct sums to win clearly. They deliver 13% more bytes and raise value-weighted recall by 0.02, but mean recall by 0.001 to 0.003: popular areas are those with much value, where a payload is a small share of an entry.
My first guess, that the weights of redundant payloads and occupied areas add up to false demand, was wrong (0.001).

## Repair

Each receiver loses its own packets, at its contact's loss and a slow pass's rate factor. Coded repair sends further symbols of an ideal erasure code to the group while each is expected to help more than one receiver, and the rest by unicast.

| | Unicast repair | Coded repair |
| --- | --- | --- |
| `beam` granted (two builds) | 0.683 | 0.682 |
| `beam`, chosen for the beam | 0.826 | 0.825 |
| `beam-wide`, chosen with beams unknown | 0.862 | 0.857 |
| Payload per byte, 12 robots of which 8 hear 0.7 | Under 4.0 | Over 6.5 |

I expected the code to win. But most transmissions have under ten receivers, the price keeps poor listeners out of them, and every further symbol counts against the contacts of receivers that are already complete.
**Unicast repair is the default,** and the daemon needs no decoder. `use_coded_repair` keeps the other.

## What was missed

With this design, `beam-wide` scored 0.862 where `field` had 0.907, `beam` granted was 0.01 below the prototype, and each run had a few reports of a wrong order.
[Joint plans](beam-joint-plans.md) and [the beam's order](beam-order.md) continue from there.

## Bytes after the last contact

The gate's `beam` broke the rule "beam usage without a contact". The group went on sending for about 4 s after the satellite's last robot contact, until that link timed out, and the end fell just before a full minute.
The simulator now counts a beam's bytes only while one of its robots' links is open, as the emulator does.

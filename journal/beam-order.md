# Keeping and checking the order of a beam

## Problem

Each simulated run of 400 robots for 12 hours had 2 to 6 reports of "sent out of order on the beam", and a run of two days 15. Nobody knew which were real, because the [rule](beam-plan-and-checks.md#order-across-a-beam)
only estimated when a link was busy. That also made it loose: after a 5 MB transfer it allowed 50 s, and it did not judge half-duplex links.

## Which reports were real

The simulator now records for each tick whether a link is *full*, *waiting* for the beam with a backlog, or idle. Printing that beside each overtaking showed three kinds.

| Kind | Verdict | Remedy |
| --- | --- | --- |
| The link was full, with transfers or repairs that higher turns had stalled earlier | The estimate's error. The wait was real, and up to 20 s, but behind bytes that had left in order. | Ranges, and repairs ahead of later turns |
| The link was idle and waited for a grant, while a long lower transfer started elsewhere | Real, and hidden by the estimate. With joint plans, 27 reports in one run. | Lower starts wait for that reply, at most 1.5 s |
| The link was waiting when a lower transfer started for the end of the beam's horizon | No inversion: the lower one gets only the bytes that the link leaves | The estimate still judges these |

The fault search with beams then passed 239 of 240 seeds. The other passed once a link that needs a new offer held lower starts back too.
Of ten runs of 400 robots, on seeds 1 to 3 and all five beam workloads, one had a report. A 4.7 MB multicast had started 0.4 s before a waiting link's next payload, and counted in full because a short lower transfer
had started 15 s earlier. Each lower transfer now counts only until the overtaken one starts. A long multicast can still be blamed if higher turns keep a link waiting for seconds after it; the worst such case
in that run was 1.9 s, of over 2.1 allowed. Starting multicasts in ranges too should end that, and is not tried.

## The rule

| Option | Outcome |
| --- | --- |
| The greater of the estimate and the measurement | Keeps reports in which the link's wire was full, which no scheduler can avoid |
| Excuse only a full link | Reports the third kind in 22 of 220 search seeds: on a beam of 300 kbit/s, two chunks exceed the limit |
| Excuse any link with a backlog | Would miss the first inversion that the rule ever found, a link starved by lower transfers |
| **Never excuse an idle link, always a full one, and estimate in between** | Chosen |

These parts remain looser than "transmissions leave by class and score":

- A link at its contact's rate is passed over. A robot could receive the whole carrier, but unicast is paced at that rate.
- A waiting link has the estimate's allowance, now a few seconds for a range, and any allowance on a half-duplex link.
- Real processes report no ticks, so they have only the estimate.
- An overtaking counts from the link's last unicast, and the scores and queueing times are the sender's own.

**Rule B** gave each contact an equal share of its beam, although deliveries count as free. The beam is now a further channel, from which the loads and reserved routes of all its links are subtracted.
That found no late copy. Rule A's test of capacity in the fault search keeps the equal share, because every robot may need everything.

## Ranges

A unicast starts in ranges of one second of its link, and in at most 32, because each frame repeats the hashes of all chunks. A payload that a robot declares behind 2.9 MB on a link at 0.3 of its rate arrives within 5 s, where it took 22.
Recall changes by +0.002 ± 0.002.

- **A wrong first version** raised the score of the rest after every range, since the whole gain then costs fewer bytes. The rest so outranked its own previous range, started at once to lend that its turn, and the whole payload was queued
  within seconds. The score now rises only when the payload is interrupted.
- **A robot under two satellites at once granted the rest to both.** In one fleet of the fault search, duplicates rose from 0.6% to 3% of what satellites sent. With one link at a time they stay at 0.01%.
  A reservation counts transfers, so the first range ended it. Keeping it to the last byte would also change evictions, cancellations and the sender's own next offer. So the inventory keeps only a *split grant*, which defers another satellite's offer.
  In `robot_under_two_beams_receives_the_rest_of_a_payload_once`, duplicates fell from 1.1 MB to none. The recall gate's `field` and its three beams keep their figures to three digits; that fleet of the search was not run again.
  A link that has nothing else to bring still races the other after 3 s, as it does without a beam.

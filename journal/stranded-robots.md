# Saving for a robot whose satellite radio has failed

## Problem

In `stranded`, five of 100 robots lose their satellite radio after 12 of 48 hours. They still meet others for 3 to 12 hours, and sent them
only prefetch. The worst twentieth saved about 0.31 of their bytes.

A robot can send no more than its encounters carry after each capture. That cut bounds the five robots' mean at 0.749 on seed 1, if they
had all the air time and their peers had unlimited uplinks.

## Design

| Question | Choice | Not chosen |
| --- | --- | --- |
| Who hands over? | A robot that has reached no satellite or station for a cycle | Any robot with a backlog: its peers' uplinks are as full as its own, and both would upload the same. |
| What does an acknowledgement permit? | Only that the next carrier gets other observations | A lease, which would delay the direct upload when the radio returns |
| How do receipts return? | The carrier lists the stream in its demand, and the existing announcements do the rest. | A message of their own |

## Measurements

Simulated, seed 1, full size; each row includes those above it.

| Change | Tail saved share |
| --- | --- |
| Carriers upload in the air time that their own uploads leave | 0.527 |
| The simulator gives an idle direction's air time to the other on unpublished half-duplex links, as real nodes do | 0.528 |
| Carried observations compete with the carrier's own by value, while its custody is below a sixteenth of its store | 0.545 |
| **A stranded robot's prefetch has a price; what satellites already acknowledged goes last; carriers acknowledge** | **0.587** |

We guessed twice wrongly at the limit: first the simulator's fixed half of the air time, then the carriers' uplinks. The table of links showed
that every encounter carried as much prefetch down as observations up. The three changes of the last row were not measured apart.
Entry recall stayed at 0.956. Seeds 31 to 33 give 0.712, 0.568 and 0.586. The worst five then include one ordinary robot, since the best stranded one overtakes it.

## What real nodes showed

Six processes, with one robot that never had a pass, saved 56 of 60 observations. An encounter of 50 s carried 10.8 MB, as in the simulator.
The other four had been in flight when an encounter ended, and counted as handed over; hence the acknowledgement. An independent test
then found that a carrier forgot its load at a restart, never uploaded an observation larger than its pass, and could be filled in one
encounter. All three are fixed. The origin still forgets its handovers at a restart, which only causes duplicates.

## A flow bound

Seeds 51 to 53 gave 0.59, 0.37 and 0.65, and nothing said whether 0.37 was the product's fault. `cairn scenario bound` now answers that.

1. The mean of the lowest k saved shares is at most the mean of any k. The tool takes the k robots with the least uplink capacity per captured byte.
2. Time is cut into slots of 60 s. A vertex is a robot or satellite in one slot, an unlimited edge leads to its next vertex, and all stations are the sink.
   Captures are the sources. Each contact that worked is an edge per slot and direction, net of loss and of 28 header bytes in 1,500.
3. Both directions of a half-duplex contact get all of its air time. That is exact, since opposite flows in a slot cancel.
4. The mean weights each robot's bytes by the inverse of its total. Feasible flows form a polymatroid, so augmenting robot by robot, smallest total first, is optimal.

Every run's first copies are such a flow, so it is a bound. It is not tight: stores are unlimited, one station suffices, nothing is
downloaded, and carriers upload nothing of their own. A separate linear program over the five robots alone, with unlimited carriers, gives 0 to 0.009 more, as it should.
`petgraph`'s Dinic had not finished after 95 CPU seconds. One breadth-first search per path, which never revisits the vertices of a failed one, takes 0.7 s.

## Closing the gap

All simulated at full size. Each cell has the tail saved share and the entry recall; the rows from the third on include the second.

| | Seed 1 | Seed 2 | Seed 3 | Seed 52 |
| --- | --- | --- | --- | --- |
| Before: a fixed download price of 0.02 | 0.612, 0.9558 | 0.588, 0.9591 | 0.797, 0.9674 | 0.366, 0.9403 |
| Simultaneous carriers get different observations | 0.613, 0.9558 | | 0.802, 0.9676 | |
| Captures join an open encounter, and the price falls to zero below 600 s of backlog | 0.612, 0.9560 | | 0.804, 0.9699 | |
| The same, but the price rises to 0.08 at 12,000 s | 0.625, 0.9558 | | 0.806, 0.9699 | |
| To 0.2 at 12,000 s | 0.652, 0.9544 | 0.610, 0.9588 | | 0.389, 0.9407 |
| To 0.1 at 2,400 s | 0.655, 0.9540 | 0.614, 0.9586 | | 0.390, 0.9408 |
| **The same, and only a carrier's downloads have a price** | **0.656**, 0.9541 | **0.613**, 0.9586 | **0.826**, 0.9690 | **0.390**, 0.9408 |
| Bound | 0.744 | 0.672 | 0.892 | 0.422 |

Simultaneous carriers had been sent 0.7 to 3.1 GB twice. Dividing the backlog raised one robot of seed 1 from 0.623 to 0.683, its bound, but the
tail barely moved: the worst five then include a carrier, whose own uploads wait. The two changes of the third row were not measured apart.
The price buys saving with recall. Replaying the answers without the downloads below 0.1 predicted a loss of 0.003 to 0.018; the real one is at most 0.002,
with downloads now free once the backlog has left. On `encounters` with 80 robots, 24 hours and 0.4 Mbit/s of station uplink, recall went from 0.8594 to 0.8598.

| The gap to the bound, before and after | Seed 1 | Seed 2 | Seed 3 | Seed 52 |
| --- | --- | --- | --- | --- |
| Carriers that fall below the best stranded robots | 0.001, 0.023 | 0.023, 0.026 | 0.043, 0.034 | 0, 0 |
| The cycle before a robot counts as stranded, by the linear program | 0 | 0 | 0 | 0.012 |
| QUIC's headers, by the same | 0.005 | 0.002 | 0.002 | 0.002 |
| The remainder: downloads, duplicates, messages, and carriers' queues at the end | 0.126, 0.060 | 0.059, 0.030 | 0.050, 0.030 | 0.042, 0.018 |

We did not build an earlier detection, which could gain on one seed of four, nor a second handover between carriers: the worst carriers of seeds 1 and 3 met almost no other robot.

Seeds 61 to 63, run once each afterwards, give 0.670, 0.558 and 0.519 against bounds of 0.761, 0.611 and 0.534. Entry recall is 0.951, 0.964 and 0.948, and every promise holds.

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

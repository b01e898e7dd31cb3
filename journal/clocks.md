# Whose clock may change an observation's age

## Problem

In 75d6e7e the first node to receive an observation stamped it with its own clock, and age counted from the earlier of stamp
and capture time. That caught an origin whose clock ran ahead, with two faults:

- A satellite whose clock was behind for one pass made correct observations old, for good and at every station.
- The origin never stamped. Its own future-dated notes kept age 0, and hid newer ones long after its clock was corrected.

Two nodes cannot tell "you are ahead" from "I am behind". A third opinion is needed.

## Options

| Option | Result |
| --- | --- |
| Only stations stamp. | A station's clock can be wrong too, and what a satellite hands straight to another robot is never checked. |
| Each node stamps locally, and nothing travels. | A robot that receives a future-dated note a week later takes it for new. |
| Trust a clock if the plan has this contact now. | Schedules repeat, so an error of whole periods passes, and a long contact proves nothing. |
| A stamp is provisional until a second node agrees. | The first node has to rank the observation meanwhile, and an item's time is fixed once it is indexed. |
| Chosen: both ends of a link state their clocks, and only a time that a majority of the last 16 peers confirms is stamped. | One message of about 12 bytes per pass and direction. |

Votes assume independent errors, but clocks that lose power all reset to one date, and the fault search found two such peers
outvoting a right clock. A reading before 2025 therefore has no vote, and stamps no put.

A plausible capture time is stamped with itself, so that a later relay of 75d6e7e leaves it alone.

The votes are offsets from the node's own clock, and a step discards them. Shifting them by the size of the step would keep
them, but measuring that needs a monotonic clock, which stops during a suspend: the node would wake convinced, by 16
votes, that it is hours earlier, and would stamp accordingly. Without votes a node stamps nothing, and the next one does.

## On the origin

A put that is ahead of the node's clock is stamped at once. If the node's own clock was ahead, nothing looks wrong until it
is corrected. Rewriting the stored envelopes was rejected: it would change synced records in place. The node keeps a list of
aliases with the time by which it already held them, and applies it in queries, in its planner and to outgoing frames.

A clock that steps back may itself be the wrong one. The list is therefore provisional, and affects only queries, until
peers confirm the time.

## Positions

A put used to set the robot's position whatever its capture time. Now an older capture does not, nor does 0,0, nor a move of
over 1,000 km at over 300 m/s, which is what a wrong sign or swapped coordinates give. A tighter bound on speed would catch
more, but would ignore a robot's position after a flight, and a wrong position costs only prefetching.

# Checking the promises

## When is a link ready?

Promise 4 counts from the moment at which a sender had something worth sending. If the planner defines "worth", an
idle planner keeps the promise.

- *The time at which the sender queued its first transfer.* Rejected for that reason.
- *The start of the contact.* Wrong for a link with nothing to send, such as a terrestrial link before the first capture.
- *Derive it from the stores* (chosen) in the four cases that need no scoring: a robot's unsent captures, a satellite's
  custody, a station's new data, and data for ground of a declared intent about which the robot knows nothing. Staging
  and prefetch have no such rule, so they use the earliest eligibility that the sender reports for anything it sent.

Taken literally, "held something that the receiver lacked" raises false alarms: a robot that sees two satellites hands
its last item to one, and the other link stays idle; or the link fails just after becoming ready. So the condition has to
last until the first payload, or for the full 20 s. The first version also overlooked that a station refuses satellites
while its replication queue is long. That now counts as having no room, judged from the stores.

On 40 simulated robots for a day, 4,979 links had a ready time. The delay was 3.0 s at p99 and 5.9 s at most.

## Deadlines under faults

Earliest arrival ignores volume. If a station fails a millisecond after an observation is saved and returns five hours
later, the observation "could" have arrived, and no system meets the deadline. Restarting the two cycles at every fault
would let frequent faults postpone every deadline for ever. A fault now extends a deadline only by the difference that
it makes to the earliest arrival from its start. In the tests, a 100 s outage of the receiving station moves the deadline
by 100 s, and one of an unrelated robot by nothing.

Routes are computed only for an observation that took more than two cycles, to a station that had a working contact early
enough. A run in which nothing is late computes none.

## What the checks found

- The broken histories found a bug in the checker: it skipped the order rule on a link without `ready_s`.
- Twelve simulations of 8 robots and 3 stations for 14 hours, each with up to 40 random faults of all eight kinds:
  the eight with terrestrial links kept every promise. Two of the four without did not. One observation reached the third
  station 6,600 s late, and a wiped station still lacked 116 observations 3.3 cycles after its restart. In the cases that
  we traced, both other stations held the data and were running.


## Routes with the capacity that they had

The deadline over routes through robots ignored volume, and no system can meet it ([relay.md](relay.md)). The fault search excused any
lateness on a route that could not hold *all* captures, which also excused a satellite that evicted a needed item for prefetch. Rule B
replaces both: it searches the capacity that the run left after custody and first copies.

| Question | Options | Choice |
| --- | --- | --- |
| What to record | A full trace is about 60 bytes per transfer. | 12 bytes per arrival in memory, reduced to sums only if some observation is late. |
| What `cairn check` reads | The verdict itself could be stored, but then could not be checked again. | `loads.csv.gz`: sums by link or node, interval, and interval of saving. |
| Time resolution | One sum per contact cannot tell when a permanent link had room. Sums per interval alone would offer 85% of each idle interval after a burst at 100%. | Both limits apply. |
| Stores | Plain Dijkstra misses a route that enters a node after a full period. | Labels are stays, of which a node can have several. |
| An origin's custody | It ends when the observation is saved, or when the origin learns of it. | The latter, because nothing may delete it sooner. |
| A copy that a station fetches again after a loss | It is not literally a first copy. | It counts as one, because promise 2 needs it. |

On the state machine of 75d6e7e, 15 of seeds 0 to 2,999 of the former search broke rule B. All 13 that were traced had satellites of 15 to
40 MB; in most, a satellite evicted or refused an observation that it was about to deliver. Of the seven seeds known to be excused but feasible with
`archive-only`, rule B reports 661, 1077 and 1930, and the rule for final losses reports 1993. It accepts 108, 460 and 714.

A saved observation without any copy was "not checked" before. It is now a violation if a holder deleted it after news of every
station's loss could have arrived. Without that condition, the rule would forbid a cache to evict anything.

The first version of the answer check reported an answer that lacked the second best observation of a cell, whose best turned out to be
corrupt when it was fetched. We first took those 3% of seeds for wrong clocks. A client asks again after a failed fetch, so such queries are skipped.

## What a node could know

The first rule B counted every copy that led nowhere as free. In four scenarios that differ only in which of two carriers fails, a
satellite has room for one of two observations, and the station cannot know which: any choice broke the rule in one of them. The first
rule A started at a save of which the holder could not know, which rewarded delaying saves. Both rules now use the earliest arrival of receipts.

| Computing that arrival | Verdict |
| --- | --- |
| One search per copy | 12 searches for each of millions of observations. Not run. |
| One search per station and hundredth of a cycle | A route that closes within the interval makes it wrong by up to a cycle. Not run. |
| **One sweep over the contacts per station, which keeps each node's routes that no other dominates** | Exact; a lookup is a binary search. A test compares it with the searches. |

Stays are summed only for nodes that could come near their quota. Without any change to the nodes, seeds 0 to 1,999 had 4 violations.

The search's thin links then showed a fault of the checker. It spread each transfer over its duration at the wire rate, 4 to 10% less than
it took, so a busy link seemed idle before each transfer of over ten intervals (seed 1930). It now spreads it at the rate that the contact offers.
A second reading against the rule found the spreading itself exact: it subtracts each byte once, from what the contact offers. But its start, up to 15% of the
transfer before the real one, also decided whether a copy was still needed. The log now keeps the real start for that, which is stricter.
A partial payload in a cache takes the space of the whole, but no event records it, so it still counts as free.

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

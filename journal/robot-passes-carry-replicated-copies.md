# A robot's pass carried copies that every station had

**Found** by [the fault search](fault-search.md), in the simulator: seed 20590 broke rule B of promise 5 at 6 of 6 run seeds.

**Symptom.** A station filled a robot's pass of 107 s with over 100 copies that the target had stored 23 minutes earlier. The one that it lacked was late.

**Cause.** A hub chooses what to send and to request as soon as the robot's list arrives. The receipts that the robot brings arrive after that, and nothing left either queue.

**Fix.** At each review a hub withdraws the queued copies that every target has receipted. It also reports those that it had requested, and the robot withdraws them. A robot of 0.3.0 accepts the report, and keeps its queue.

**Earlier attempt.** [The hub's half](relay.md#reports-over-slow-links) was once dropped, because large fleets showed no gain.

**Cost.** One scan of the link's queue per review.

**Tests.** `hub_withdraws_the_copies_whose_receipts_a_robot_brings_after_its_list`, `hub_cancels_its_request_for_the_copies_whose_receipts_arrive_later` and `robot_withdraws_the_copies_whose_request_the_hub_cancels`, in `cairn-core/src/tests/relay/robots.rs`.

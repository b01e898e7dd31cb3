# Catching a sender that never sends

Promise 4 counts from `ready_s`. For three kinds of link the checker took it from the sender's own transfers, so a sender with no transfer was never late: a satellite
above a robot with a budget, a robot in an encounter, and a station that loads a satellite. Dropping every offer on each of them now breaks the promise
(`tests/simulator/idle_senders.rs`).

The checker must not repeat the planner, so it lists only what any planner has to send: an observation of a declared cell where the robot has never had one of that kind.

| Link | Difficulty | Rule |
| --- | --- | --- |
| To a robot with a budget | The robot estimates the day's control traffic, and the checker knows it. | It must fit in 80% of the budget, less twice a day's control bytes. |
| Robot to robot | Only one robot may send each payload. | Cells that another robot in range covers are left out. |
| Station to satellite | The station may not know the intent, or may rely on another satellite. | A satellite must have carried the intent there without a fault, and no satellite that passes the robot may have covered the cell. |

The first rule for stations excused only an observation that was itself on its way. It flagged seeds 525, 1028 and 1130 of 1,500. Another observation of the same cell was on its way
there, so the rule now works by cell, and those seeds pass.

Seed 882 showed the opposite fault: the ready observation was corrupt, which its holder finds only by reading it. A copy that ends as lost now stops counting at its node's first `corrupt` fault.

Three more of about 18,000 seeds showed that the checker overstated the receiver's room. In 3867 and 5953 a satellite was full of copies that a station still lacked, which no delivery may
displace. In 1114542 a robot's space was taken by incomplete downloads. Both now count as occupied.

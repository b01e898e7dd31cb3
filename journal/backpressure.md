# Backpressure from terrestrial links

## Problem

A station refused satellites while its least loaded terrestrial link had a quarter of a cycle waiting. That keeps replication within two
cycles after an outage. But with links slower than the fleet's captures it held for ever: satellites filled, then robots, and captures
were refused, where a dead link cost none. One grant per pass was exempt, only to keep promise 4, and the checker had a matching exemption.

The queue was also ordered by score alone. In `backlog` it never drains, and the slowest replication took 9 hours.

## Options

| Option | Verdict |
| --- | --- |
| No limit | After a week's outage, 12 stations take in 1,560 Mbit/s and each can receive 1,190. By that estimate the backlog passes two cycles in about 14 hours. Not run. |
| Limit only while satellites have room | In `backlog` they are all full from the start. |
| Limit only on a link faster than all robots together | 176 Mbit/s, which excludes the usual 100. |
| **Limit only on a link of twice one station's share, while no robot is three quarters full** | Chosen. |

The limit now delays replies and refuses nothing. The backlog drains continuously, so offers are answered as it does, and a link that has
been idle for 12 s is served in any case.

## What failed

The runs are `backlog` at a tenth of its robots, rates and satellite quota, and `slow-backbone` at a quarter, for 12 hours.

| Version | Result |
| --- | --- |
| 75d6e7e | `backlog`: 40 late, slowest 532 min. `slow-backbone`: saved share 0.315, against 0.880 without links. |
| Delay bounded from the last grant | First payloads after 21 and 33 s: a granted item waited for the reply to a higher offer, which was delayed again. It now counts from the last payload. |
| Upload capacity averaged over the next four cycles | Near the plan's end every link seemed ample. It is averaged up to the last contact. |
| Later copies on a slow link in the replication class | 120 and 410 late on `backlog`. We guessed that a dip in the measured rate had made a link slow, and that what it then queued waited behind the archive class. So all pushes now have one class, and a link stays ample for a sixteenth of a cycle. That left 379 late, so it was not the cause. |
| Epochs restart when no bytes wait | The cause. The count restarted while the peer had deferred what was queued, so new items overtook those for as long as the backlog had lasted, 5 hours. |
| **Epochs restart only when the queue is empty** | None late, slowest 32 min (`archive-only`). |

On `slow-backbone` the saved share is now 0.915, against 0.870 without links. On real processes, a link at a hundredth of 2 Mbit/s refuses 0 of 720
captures, where 75d6e7e refused about 300.

## Promise 4 without faults

| Workload | Cause | Fix |
| --- | --- | --- |
| `trickle` | Acknowledging 150 Mbit/s once per 16 packets takes 360 kbit/s of an uplink of 250. | Fewer acknowledgements where they would take over 5% of the return path. |
| `small-satellites` | Each refusal doubled the sender's window, up to 1,024 times. When space became free, a few robots reserved up to 1.1 GB of 2.8 for minutes. | Refusals for lack of space do not widen it: 76 late first payloads in 8 hours became 4. |
| The same | We guessed that robots that were sending took all new space before the refused ones retried. | Turns. With the new planner, 14 were still late; their gain alone was not measured. |
| The same | Each robot reserved three or four items of any size. When 37 passes began together, the last robots found no space. | Counting grants in full left 6. Counting offers of custody in full too left none. |
| Fine cells | Probably intents that did not fit in the forecast. | None late since the new planner. |

Two more exemptions are gone. Any link with nothing else to bring races a slower one, not only a link without a grant. And the first download
respects the reserve for puts.

## Repairs and deadlines

Rule B requires a link to send what an outage held back before newer items. So new items join the replication class while a link repairs, which also stops them from
pacing. After a week's outage every replica is old, so a later comparison would have looked like a repair; only a link's first one counts. With 20 robots and an outage of 48 hours,
3 of 187,807 observations then waited behind the archive class past their deadline. Each comparison now promotes what has waited for a third of a cycle, and none is late.

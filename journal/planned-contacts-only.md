# A node that is limited to its planned contacts

**Problem.** A node uses any path to a satellite or station. Where the provider forwarded at all times, a robot of 0.4.0 sent 4.8 times its booked volume.

**Decision.** With `link.planned_contacts_only`, a node dials, answers and sends beacons only within a contact, and closes the link at its end. It is off by default, because early, late and unplanned passes then go unused.

| Choice | Why |
| --- | --- |
| A key of `node.toml`, not a column of the plan | The limit must hold when the plan is missing or a thief's. |
| No floor of 64 kbit/s | A booking of 32 kbit/s would otherwise be exceeded within its contacts. |
| One unplanned link of 30 s after a day without a link | An expired plan or a wrong clock would otherwise cut the node off for good. |
| It excludes discovery | A node cannot tell which paths are billed. A dock can have a permanent contact. |

**Limits.** The peers' beacons and their sending rates are their own. A node with a wrong clock that restarts more often than daily never reaches its unplanned link.

**Test.** `cairn/tests/operator/billed_links.rs` counts a real robot's datagrams at a relay that always forwards. For two contacts of 30 s at 32 kbit/s, as a share of the booked volume:

| Robot | Sent |
| --- | --- |
| Unlimited | 3.84 |
| Limited, with the floor of 64 kbit/s | 1.25 |
| Limited | 0.67 in each of three runs, and 0.94 with contacts of 40 s |

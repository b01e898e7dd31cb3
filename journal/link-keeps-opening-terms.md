# A link kept what was decided when it opened

**Found** by the links tester and the edge-case tester, both models, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With its clock 0.1 s behind, a station sent 64 kbit/s for a whole contact of 8 Mbit/s | The dialer redialed at the boundary, and the acceptor fixed the profile of the old contact | Once a second, each link takes the profile of the nearest contact. The core's budget knows when the next contact begins. |
| A link that opened 11 minutes early ignored the published rate | The same | The same |
| Robots that linked near a contact never took turns | That was decided once | The same review decides it, and closes the excess |
| An idle robot left its cable for the radio, and stayed there | The cable's rate had been measured while idle | A link leaves its path, and measures it, only while payloads are under way |

Closing the link at each change would have been simpler. But outside a contact, or with a wrong clock, the next link may take a sweep of a minute.
quinn cannot change the timers of a connection. If they do not suit the next contact, the link times out and opens with the right ones.

**Cost.** A new profile restarts the estimate of the rate. An idle robot on a radio takes a cable only once it has something to transfer.

**Tests.** `cairn-testbed/tests/links/lasting_links.rs`, `budget_is_outdated_once_another_contact_describes_the_link` in `cairn-core/src/link/tests.rs`,
and `idle_link_neither_leaves_its_path_nor_measures_it` in `cairn-node/src/link/manager/neighbors.rs`.

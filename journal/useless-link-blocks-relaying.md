# A full station or a degraded link kept satellites from relaying

**Found** by the links tester, a model, on real processes.

**Symptom.** A station lacked half of the saved observations after 2.5 cycles, while a satellite that passed both ends carried nothing. With the terrestrial link down, all arrived in one pass.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The station lies behind a full one | A neighbour's neighbour counted as reached | Not while that neighbour refuses offers for lack of space |
| A link that is published at 100 Mbit/s carries 32 kbit/s | The measured rate had a floor of 1% of the published one, so the backlog seemed short | The floor still sizes the offers, but the backlog is judged by the real rate |

The tester suggested relaying by outcome: to any running station that has lacked an observation for part of a cycle. That would also cover causes that we do not know, such as a neighbour whose writes fail.
We did not build it, because receipts arrive late by design, and relaying costs the robots air time whenever it is on.

**Cost.** While a station is full, the fleet relays to the stations behind it.

**Tests.** `station_behind_a_full_one_is_a_relay_target` and `station_behind_a_link_at_a_thousandth_of_its_rate_is_a_relay_target`, in `cairn-core/src/link/tests.rs`.

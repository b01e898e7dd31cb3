# A station whose writes fail hides those behind it from relaying

Found by a developer, a model, by reading ([the related fix](useless-link-blocks-relaying.md)), and confirmed on two state machines. A tester of that fix, a model, showed it on real processes, with a read-only and with a frozen file system: 0 of 30 observations after two cycles.

**Symptom.** For two cycles, a station sent a saved observation again and again to a neighbour that could not write it, and requested no relay to the station behind. With a full neighbour it does.

**Cause.** The neighbour grants every offer, so its neighbours count as reached. Between stations, a failed write only starts another comparison.

**Fix.** A station that sends one payload twice on a terrestrial link does not count the stations behind that peer as reached, for the next 10 minutes. That needs no message, so it also works with a neighbour of release 0.3.0.
A first attempt watched for `Unstored`. It passed its unit test and failed on real processes, because stations do not send that message to each other.

**Cost.** One failed read or write can cause 10 minutes of relaying.

**Tests.** `station_behind_one_whose_writes_fail_is_a_relay_target`, and `station_behind_one_whose_writes_fail_is_a_relay_target_until_the_failures_end`.

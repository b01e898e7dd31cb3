# One key in two processes

**Problem.** A copy of a robot's bundle renewed a false intent. The real robot got 0 of 30 scans in six cycles, and no station warned.

| Evidence | Result |
| --- | --- |
| Two streams of one robot that grow at once | Not built. It needs no new field, but that copy captured nothing. |
| Two links of one robot at once | Rejected: that is normal, and the stations see few of a robot's links. |
| Start time and uptime in the health record | Rejected on paper. A restart with a wrong clock looks like an overlap. |
| **A random run id in the health record** | Chosen: 5 bytes per record, and none in a simulation. A run that returns three times in a day raises the warning. |

The id also shows that a node has release 0.5.0, which the first [delegation](signing-key.md) needs of satellites too.

**Wrong guess.** We expected the warning whatever the clocks are. The first test left one process's clock an hour behind, and got none in six hours: only the highest version of a record spreads. `CairnClockWrong` covers the case in which the faster clock is the wrong one.

**Limits.** A station forgets the evidence at a restart. A process of 0.4.0, or an altered one, is not noticed.

**Test.** `cairn/tests/operator/copied_keys.rs`: a restart, a restored disk, a clock that is set back and a wiped disk raise nothing, and then a copy warns at both stations.

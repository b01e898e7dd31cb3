# A docked robot never repaired the station that it had supplied

**Found** by the tester of links, a model, on real processes.

**Symptom.** A station that only a robot reached found a relayed payload corrupt. The robot had it, on an open link, and 15 cycles later the station still lacked it.

**Cause.** A robot listed each copy once per link, and the hub answered each list once.

**Fix.** A robot lists all its copies again every half cycle, but at most every 10 minutes. The `RelayNeed` that precedes a full list makes the peer forget the earlier ones, and with them what the robot has evicted.

**Cost.** One list and one answer per period on a lasting link.

**Test.** `robot_lists_its_copies_again_after_half_a_cycle`, in `cairn-core/src/link/lasting_tests.rs`.

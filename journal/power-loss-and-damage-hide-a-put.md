# A power loss beside small damage freed a put silently

Found by the second storage tester, a model, with real power losses on ext4. The first case was already admitted in [recovery-and-repair.md](recovery-and-repair.md).

| Trigger | Cause | Fix |
| --- | --- | --- |
| A sector of an acknowledged put reads as zeros after a power loss | Its row was not synced, so it looked like an unfinished write. | A robot syncs the index before it acknowledges. |
| One wrong bit in the index's log, after a put that evicted | SQLite dropped the put's commit. `generation` was never synced, so nothing noticed, and the eviction's tombstone hid the new record at its address. | `generation` is synced after each commit that recovery could not repeat. |
| A kill between a change to custody and the record's mark, and a later rebuild | The mark followed the commit, and the rebuild trusted it alone. The robot then evicted the fleet's last copy. | The mark shares the sync before the commit, and a rebuild also takes the old index's custody. |

For the first, reporting every torn put would raise false alarms after ordinary power losses, and still miss a zeroed head. Only a second sync tells the two apart.

For the second, the tester suggested an alias in each tombstone. That misses a log that goes back further, to where the deleted record's row claims the new one's address, and every other lost commit.

**Tests.** `cairn-store/tests/store/power_losses.rs`.

**Cost.** A group of puts takes two syncs, and a transaction one more than it did. On an idle machine, one client puts 18 to 25% less than with 0.3.0, and 16 clients
about as much ([figures](../docs/benchmarks.md#queries-and-puts); they include the other fixes). The first measurement overstated that. It is from a machine with a load average of 70, with a Python client,
50 KB puts and three alternating runs. One client got 383 to 598 puts a second from 0.3.0 and 122 to 357 from a development build with the fix, and 16 clients got 1,095 to 1,461 and 803 to 1,661.

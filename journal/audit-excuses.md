# The audit's wrong excuses, and its short run

**Found** by a design review (a model), by reading. Each excuse could hide a false claim or an early release. None was seen to.

| Check | It excused | Now |
| --- | --- | --- |
| `saved_hazards` | A lost index together with a wipe | Only a destroyed payload ends a copy. |
| | Any rollback | Only one that the station's status has not shown, and only if the other holders are named as unheard. |
| | A loss up to a cycle before the holder listed the hazard | Only a later loss. `complete_through` had the same excuse. |
| | Any answer without `complete_delay_s`, and any delay | Only a station that still runs 0.5.0 may state a delay. |
| `list_retractions` | Every manifest that had been signed | Only one of which the node's status shows a page, just before or after the answer. |
| `two_copies` | Any station that was wiped, rolled back or stopped | Only one that had listed the payload, or had a contact with a node that had it since its last listing. |
| All | Every answer of a node before its upgrade | Nothing. The upgrade starts from 0.5.0. |

Two limits follow the new rules of claims. Without terrestrial links, a robot's claim may be three cycles old, not two, and the dead station dies after 2.5 cycles, not 0.5, because a new fleet must first exchange states.
A stop also lasts until the first response after the node was seen to be down, in case a busy launcher is late.

## A short audit in the tests

The whole audit takes five minutes, and sets deadlines of 1.3 to 5 real seconds. At a load average of 88 on 32 cores, two changes of intents missed theirs, on real processes of 0.5.0.
Doubling its speed would have halved those deadlines. So `--short` stops after six cycles, has no rollback, pause or wrong clock, whose times the checks must trust, waits a minute for any response, and applies the eleven checks without a deadline.
It passed all but `saved_hazards` in that same load, in 117 s; 0.5.0 states a delay, and so must fail that one.

**Tests.** `tests/test_audit.py`. Eight of its 22 small records get the wrong verdict from the earlier audit.

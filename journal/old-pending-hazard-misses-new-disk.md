# A new disk never got a hazard that had been pending for over 8 days

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** One station listed the hole. A wiped one ended its catching up without it, and passed `check_limits`, as did a robot behind it, in 2 of 2 runs. With 5 days it gets the hole. Under 0.3.0, every node omits it.

**Cause.** 3701603 keeps such a header, but stations exchanged only the headers within their retention, and the receiver's own claim ignored that limit.

**Fix.** A station publishes its [list of pending headers](full-station-table-hides-pending-hazard.md) in its archive summary, and adds to it those past half of their retention.
The summary reaches every station by any path, also through 0.3.0, and catching up waits for it. A station that lacks a listed header claims no history for its zones, and asks for it at any age.

Only lifting the age limit between stations would have missed those that robots join, because a robot carries only the headers of its own ground.
Lowering `max_age_ms` in the request would have worked with satellites of 0.3.0, but two stations with a lasting gap would have kept each other's expired headers for good.

On real processes, a station was wiped, restored from a backup, left without its index, cut off, or upgraded from 0.3.0, once each on four paths. Over a direct link or a satellite it listed the hole.
Over a robot or a satellite of 0.3.0, it and its robot said `lacks_history` until the payload arrived.

**Cost.** A read of the index once a day by default, and the list's bytes in each summary. The list is empty unless a header has been pending for 4 days or a table is full.

**Tests.** `a_station_gets_an_old_pending_header_over_any_path_and_claims_no_history_there_until_then`, and `tests/cases/old_pending_hazard_misses_other_nodes.py`.

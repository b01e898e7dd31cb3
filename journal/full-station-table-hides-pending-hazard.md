# A station with a full table claims a history that it has deleted (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** A station of 22 MB listed a hole as pending. After 4,500 more headers of its origin, the station and a robot that declared the area omitted it, and passed `check_limits`, in 3 of 3 runs. 0.3.0 does the same. A station of real size needs 220,000 headers or more.

**Cause, from the code.** `trim_if_full` deletes blocks whose payloads are absent. `build_coverage` gives every station an unlimited history, and so does a copy of a tile's history from its archive.

**Fix.** None has been tried.

**Test.** `tests/cases/full_station_table_hides_pending_hazard.py` is expected to fail.

# A station with a full table claimed a history that it had deleted

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** A station of 22 MB listed a hole as pending. After 4,500 more headers of its origin, the station and a robot that declared the area omitted it, and passed `check_limits`, in 3 of 3 runs. 0.3.0 does the same. A station of real size needs 220,000 headers or more.

**Cause.** `trim_if_full` deleted blocks whose payloads were absent. `build_coverage` gave every station an unlimited history, and so did a copy of a tile's history from its archive.
The deletion of a retracted period had the same effect once the retraction was undone.

**Fix.** Before any deletion, a station asks its store which of the payloads it holds, and lists the other headers in the write that deletes them. If that read fails, it lists them all.
A listed header that the table lacks is a gap, which [headers.md](../docs/headers.md#pending-headers-on-stations) describes. A full table also checks its next victims, and deletes the pending ones last.

| Rejected | Why |
| --- | --- |
| Raising the station's `complete_since` at each deletion | A small station deletes archived headers in plain use, and no robot could pass a check again. |
| A gap without zones | One robot's flood would fail the checks of the whole fleet. |
| Never deleting a pending header | A flood would displace the other sources. |

**Cost.** One read of the index before each deletion, and one every 30 seconds during a gap. If every copy of a header is gone and its origin is destroyed, checks of
that ground fail until the operator retracts its period. A header that a full table declines is one that the station does not know of, until another station lists it.

**Tests.** `headers/tests/pending.rs` in cairn-core, and `tests/cases/full_station_table_hides_pending_hazard.py`. `claims_are_true_under_random_events_and_return_afterwards` had excused
the headers that a station had deleted. It counts every header that the station has ever stored, and fails at seed 11 without the list.

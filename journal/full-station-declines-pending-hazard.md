# A station with a full table claims a history without a hazard that it has declined (open)

Found by a developer, a model, who tested the [fix for deleted headers](full-station-table-hides-pending-hazard.md) on real processes.

**How it showed.** A station of 50 MB was cut off while a larger one got a hole's header, and then 8,000 more of its origin. It then omitted the hole and passed `check_limits`, in 1 run.
With smaller stores and floods it said `lacks_history`, and without a flood it listed the hole.

**Cause, from the code.** Newer headers arrive first. The table is full before the hole's turn and declines it, so the station never lists it as pending.
The larger station deletes nothing, and so publishes it only past half of its retention, after 4 to 5 days.

**Fix.** One was drafted, and not built. A station would publish its limits by source in its archive summary, and the others would list their pending headers within those limits.

**Test.** `a_station_claims_no_history_where_its_full_table_declines_a_pending_header_of_another` in cairn-core's `headers/tests/pending.rs` is expected to fail.

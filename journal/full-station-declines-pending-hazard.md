# A station with a full table claimed a history without a hazard that it had declined

Found by a developer, a model, who tested the [fix for deleted headers](full-station-table-hides-pending-hazard.md) on real processes.

**How it showed.** A station of 50 MB was cut off while a larger one got a hole's header, and then 8,000 more of its origin. It then omitted the hole and passed `check_limits`, in 1 run.
With smaller stores and floods it said `lacks_history`, and without a flood it listed the hole.

**Cause, from the code.** Newer headers arrive first. The table is full before the hole's turn and declines it, so the station never lists it as pending.
The larger station deletes nothing, and so publishes it only past half of its retention, after 4 to 5 days.

**Fix.** A station publishes its limits by source in its archive summary, and the others list their pending headers within those limits, once a minute.
The full station then has a gap, and says `lacks_history` for that ground until the payload arrives. On real processes, the case above failed without the fix and passed with it, in one run each.

**Limit.** The gap appears only after both summaries have crossed, and needs a station of this release that has stored the header.

**Cost.** About 20 bytes per declined source in a full station's summary.

**Test.** `a_station_claims_no_history_where_its_full_table_declines_a_pending_header_of_another`, in cairn-core's `headers/tests/pending.rs`.

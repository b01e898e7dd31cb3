# In an outage, a station sent robots none of its local payloads

Found by the object storage tester, a model, on real processes.

**How it showed.** A station's archive was unmounted, with 60 thaw holes of a valley. Ten less important ones were on its local disk. A robot that had declared the valley got none in ten passes.

**Cause.** Only the receipts knew which payloads were unreadable. The planner filled each pass's budget with the same ones, and their reads failed.

**Fix.** Each change of readability rebuilds the station's candidate index, as a new value model does, and the index omits unreadable payloads. That covers loads of satellites and direct deliveries alike.
Filtering the plans would not do: an unreadable observation also hides the readable ones of the same ground.

**Cost.** At the start and the end of an outage, the station reads its candidates from its local index again, newest first, and plans from a part of them meanwhile. That was not measured on a large station.

**Test.** `station_plans_deliveries_of_readable_payloads_alone_until_the_outage_ends` in `crates/cairn-core/src/tests/combined_faults/archive_outages.rs`.

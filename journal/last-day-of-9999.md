# The last day of 9999 was refused

**How it showed.** `9999-12-31T23:59:59Z`, the largest date of Python, .NET and SQL, got 400 as the end of a STAC search, a listing or an intent.

**Cause.** `jiff::Timestamp` ends at 9999-12-30T22:00:00Z, so that it can be shown at any offset.

**Fix.** `parse_end_time` clamps a valid later time to that. No capture lies in 9999, so no result changes. A wider type would have changed the Rust client's API. A capture or an expected entry on that day is still refused.

**Tests.** `tests/cases/open_end_in_year_9999.py`, and the unit test in `cairn-client/src/time.rs`.

# New headers displaced payloads that a query had just listed

**Found** by a tester of the fix for [headers over the quota](headers-exceed-quota.md), a model, on real processes. Release 0.3.0 evicts them only when it next stores a payload.

**Symptom.** A robot with a full cache listed its 97 scans, and then received 2,400 headers. It made no put, yet it evicted 14 of those scans within two minutes.

**Cause.** The eviction for headers asked for space as custody does, which may take pinned payloads.

**Fix.** While headers account for the whole shortfall and no put waits, the eviction spares pinned payloads. Each tick repeats it, so it ends once a pin expires.

**Test.** `headers_displace_listed_payloads_only_after_two_minutes` in `cairn-core/src/tests/backlog/header_quota.rs`.

**Second fix.** Queries that kept listing the whole cache renewed its pins for ever: `du` stayed at 102.5 MB of a quota of 100 MB, on real processes.
The robot therefore chooses its victims among the pinned payloads at once, and withholds them from queries as if they were evicted.
Their pins then expire. `headers_fit_in_the_quota_of_a_robot_whose_whole_cache_stays_listed` and
`headers_displace_only_payloads_that_repeated_queries_have_omitted_for_two_minutes` show it.

**Cost, and what stays open.** Answers omit those payloads two minutes before their deletion. Until then the robot exceeds `storage_bytes`:
`headers_fit_in_the_quota_at_once_after_a_query_has_listed_the_whole_cache` is expected to fail.
Two ways to keep both promises were judged from the code, and not built. Refusing the headers would hide hazards. Reserving their space in advance would take up to a tenth from every robot's cache.

# New headers displaced payloads that a query had just listed

**Found** by a tester of the fix for [headers over the quota](headers-exceed-quota.md), a model, on real processes. Release 0.3.0 evicts them only when it next stores a payload.

**Symptom.** A robot with a full cache listed its 97 scans, and then received 2,400 headers. It made no put, yet it evicted 14 of those scans within two minutes.

**Cause.** The eviction for headers asked for space as custody does, which may take pinned payloads.

**Fix.** While headers account for the whole shortfall and no put waits, the eviction spares pinned payloads. Each tick repeats it, so it ends once a pin expires.

**Test.** `headers_displace_listed_payloads_only_after_two_minutes` in `cairn-core/src/tests/backlog/header_quota.rs`.

**Cost, and what stays open.** If the unlisted part of the cache is smaller than the new headers, the robot exceeds `storage_bytes` until a pin expires or it admits a put.
Queries that keep listing the whole cache prolong that: `headers_fit_in_the_quota_of_a_robot_whose_whole_cache_stays_listed` is expected to fail.
Two ways to keep both promises were judged from the code, and not built. Refusing the headers would hide hazards. Reserving their space in advance would take up to a tenth from every robot's cache.

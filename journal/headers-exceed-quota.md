# New headers took a robot with a full cache over its quota

**Found** by the tester of answers, a model. A robot exceeded `storage_bytes` by its new headers, up to a tenth, until it next stored a payload.

**Cause.** Headers count against the capacity, but only a stored payload or a new capacity started an eviction.

**Fix.** So does a write of headers that leaves a shortfall.

**Test.** `headers_displace_the_cache_of_a_full_robot`, which was expected to fail.

**Cost.** None.

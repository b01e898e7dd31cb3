# Deferred deletions stopped a full satellite's uploads in an accelerated cluster

**Found** by the [eleventh audit](audit.md#eleventh-audit), seed 3302: two first uploads waited for over 20 s.

**Cause.** A relayed copy had evicted payloads that a query had listed. The driver defers their deletion for up to 3.2 real seconds, which are 48 s at a speed of 15. Their space counted as about to be free, so an upload evicted nothing, and waited.

| Option | Why not |
| --- | --- |
| Divide the deferral by the speed | Clients fetch in real time, and would have 0.2 s. |
| Always evict other cache in place of a deferred deletion | At real speed, that gives up copies that stations or robots need, to save at most 3.2 s. |
| Never count a deferred deletion as free space, on any role | A robot whose whole cache is listed would evict a further batch at each retry, and then refuse a put that only had to wait. |
| **A link's first upload displaces unlisted cache once a deferral has lasted for 5 s of the node's clock** | Chosen. That cannot happen at real speed unless the host stalls, nor in the simulator, which defers nothing. |

**What remains** is a limit of acceleration: if only custody and listed payloads are left, or the waiting transfer is no upload, it still waits for the three real seconds. Seed 3302 depends on timing, and was not shown to pass because of this change.

**Tests.** `cairn-core/src/tests/eviction/deferred.rs`. The upload had no reply within 20 s, and now has its grant after 5 s.

# Local copies were freed during an outage, and their receipts counted

**Found by** the tester of object storage, a model, on real processes.

**How it showed.** A stalled link returned for 3 s. The station verified a pack and freed its local copies while it still reported the outage. The origin later said `saved` for payloads that got status 503.

**Cause.** An outage is announced once, with the payloads that are local then.

**Fix.** No pack is released while the announced outage includes it. One lock orders releases and announcements.

**Test.** `outages::no_local_copy_is_freed_until_the_end_of_an_outage_is_announced` in cairn-archive.

**Cost.** Space is freed only once the outage has ended.

# A carrier did not upload a handover on a link that was already open

**Found** by the tester of links, a model, on real processes.

**Symptom.** A stranded robot handed over 10 observations in the first minute of the carrier's 8-minute pass, which then idled.

**Cause.** Carried observations were queued only when a link opened, and every 10 minutes.

**Fix.** The carrier queues one on its open links to satellites and stations when it has stored it, or is offered one that it has in its cache.

**Test.** `carrier_uploads_a_handover_on_a_link_that_was_already_open`, in `cairn-core/src/link/lasting_tests.rs`.

# After a step of the clocks, an origin on a lasting link never heard of a save

A tester, a model, found it on real processes of 0.3.0. A tester of the [fix for confirmations](confirmation-is-not-progress.md), a model, diagnosed it.

**How it showed.** All clocks stepped two days ahead just after a put. Both stations said `saved`, and the origin said `in_transit` for two cycles, until the run ended. A new link ended it at once.

**Cause.** A node announces each version of a record once per link. The step makes a stream idle, so the station can retire it between that announcement
and the robot's request, which then gets no reply. The robot's next demand revives the stream, but its receipts have the same versions, and were not announced again.

The state machine shows this sequence. That the real processes took it is an inference from the effect of a new link: 0.3.0 failed 4 of 4 runs, but the code just before this fix passed all of 11.

**Fix.** A node that lacks a requested record forgets that it has announced it on that link.

**Test.** `receipts_that_retired_before_their_request_are_announced_again_on_the_same_link`.

**Cost.** None measured. A record may be announced twice on one link.

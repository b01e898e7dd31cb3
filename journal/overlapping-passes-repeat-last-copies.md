# Overlapping passes carry the same last copies while others wait (open)

Found by a developer, a model, by [classifying simulated losses](robots-waste-last-route.md): scenario 9401772 at run seed 2.

**How it showed.** Both stations had been wiped. A robot's passes of a station and a satellite overlapped, and carried the same 3.5 MB of last copies. Another last copy of 2 MB had not wholly left when the robot was wiped.

**Cause.** A last copy needs two carriers, so [a link does not drop one](simultaneous-links-withhold-last-copy.md) that another link has carried. Both links send in the same order.
A later pass does rank second copies lower.

**Attempt.** `poll_transfers` gave up the grant for such a copy, and queued it again behind the other last copies and ahead of first uploads. That passed the test below.
At run seeds 1 to 6 the scenario lost 13 observations in place of 15, with one run worse and two better.
But it also delayed a copy by a round trip when no other waited, which broke `station_that_holds_an_upload_under_a_void_receipt_does_not_keep_it_from_other_links`. It was not kept.
Deferring a copy only while another last copy is queued is untried.

**Test.** `overlapping_pass_sends_second_copies_after_the_other_last_copies_and_before_first_uploads`, in `cairn-core/src/tests/eviction/last_copies/uploads.rs`, is expected to fail.

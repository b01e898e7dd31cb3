# Overlapping passes carry the same last copies while others wait

Found by a developer, a model, by [classifying simulated losses](robots-waste-last-route.md): scenario 9401772 at run seed 2.

**How it showed.** Both stations had been wiped. A robot's passes of a station and a satellite overlapped, and carried the same 3.5 MB of last copies. Another last copy of 2 MB had not wholly left when the robot was wiped.

**Cause.** A last copy needs two carriers, so [a link does not drop one](simultaneous-links-withhold-last-copy.md) that another link has carried. Both links send in the same order.
A later pass does rank second copies lower.

**Attempt.** `poll_transfers` gave up the grant for such a copy, and queued it again behind the other last copies and ahead of first uploads. That passed the test below.
At run seeds 1 to 6 the scenario lost 13 observations in place of 15, with one run worse and two better.
But it also delayed a copy by a round trip when no other waited, which broke `station_that_holds_an_upload_under_a_void_receipt_does_not_keep_it_from_other_links`. It was not kept.

**Fix.** Before a link sends, `durability/second_copies.rs` ranks each granted last copy that another carrier has, or is being sent, behind the other last copies and ahead of first uploads.
The copy gives up its grant only while a higher transfer still needs one, so a lone copy loses no round trip. It regains its rank if that carrier's link closes without an acknowledgement.
A satellite that is linked to two stations made the same mistake, and uses the same rule.

**A wrong first version** counted the link's own lease as another carrier. The acknowledgement of a split copy's rest starts that lease, so the link then postponed the ranges that would have made its copy whole.
Regression 141123 lost such an observation avoidably at 2 of 8 run seeds, and at none after the correction.

Lowering only granted copies took a round trip per window of grants. In seed 12100810 the other carrier had every copy, and the link sent nothing for 28 s.
Until its first payload, a link therefore ranks its whole queue, and that pass starts after 2 s.

**Satellites** had two more such faults, which a tester, a model, found by reading. Each pass began with the smallest copies at risk, although the previous station had receipted them;
those that a running station has receipted now rank as second copies. And a crosslink carried a cached copy at risk at most as a spare copy, behind the uploads; one that leads to a station now sends it first.
With the first change, regression 109483 loses 43 observations per run in place of 60 (six run seeds). The second was not measured.

**Tests.** Both scenarios are regressions. More are in `cairn-core/src/tests/eviction/last_copies/uploads.rs`.

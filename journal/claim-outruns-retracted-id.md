# A claim arrived before the retraction of an id

Found by the answers tester, a model, by reading and then on real processes with 30 ms of delay on the link.

**Symptom.** The operator undid the retraction of a thaw hole's id while a robot was out of contact. In its next pass the robot got a claim from after
that change, and the pass ended before the manifest arrived. Its answer passed `check_limits` without the hole. Retracting a faulty correction that had withdrawn
the hole had the same effect. A fleet under load, with passes that ended early, showed it once in two runs.

**Cause.** A claim needs one round trip, and a page of the manifest one and a half, plus the transfer of the pages before it. Claims waited only for agreement on
retracted periods, because only those delete headers. But a retracted id hides a header from answers all the same. A link without delay delivers the page first,
which is why the first attempt to show it failed.

**Fix.** A request also carries a hash of the retracted ids and of the contested periods, and the sender makes no claim unless its own is equal. A change of that hash
repeats the request. Release 0.3.0 sends no such hash, and gets claims as before.

**Cost.** 10 bytes per request. After such a change, a link's next claim waits for the page and for one more request.

**Test.** `no_claim_crosses_between_manifests_that_differ_in_a_retracted_id_or_a_contested_period`.

# New uploads made a restored station's backup pass as the whole archive

**Found** by a tester of the fix, a model, on real processes, after the fix's author had suspected the count. Release 0.3.0 has it too.

**Symptom.** One station was restored from a backup that lacked 10 saved observations, and took 20 new ones from a robot. The other had lost or rebuilt its index.
When they linked, the first answered a listing with 200, none of the 10, and `missing_count` 0.

**Cause.** A comparison reads the other station's receipts. Those were void, and that station signs again only after its own first comparison.
The guard against absent receipts compares two counts, and the new uploads made up the difference.

**Fix.** A station's summary says so from the loss of its receipts until its next round is durable, and no comparison with it ends in that time.

**Limits.** The count is still the only guard for payloads that the other station holds and cannot sign: those in an object store that is down, and those of packs that it has yet to verify.
It is also the only guard if the other station runs 0.3.0. We have not reproduced those cases.

**Cost.** Two more summaries for each loss. A station that starts in between waits for one round of the other. `ArchiveSummary` has a new field, tag 5, which 0.3.0 ignores.

**Test.** `new_uploads_do_not_stand_in_for_receipts_that_a_station_has_yet_to_sign_again`, in `cairn-core/src/tests/combined_faults/restored_stations.rs`.

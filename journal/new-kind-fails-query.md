# A query panicked while a manifest added a kind

**Found** by the answers tester, a model. One query got status 500, with "index out of bounds" in the log, when the operator
published a kind of which the node already had observations.

**Cause.** The query took its kinds from the node's snapshot, and the scan from the store's newer manifest, so an item had a kind
that the ranking lacked.

**Fix.** The scan takes the kinds of its query.

**Test.** `a_scan_numbers_kinds_by_the_model_of_its_query` in `crates/cairn-store/tests/store/area_scans.rs`.

**Cost.** None.

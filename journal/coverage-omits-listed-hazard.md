# Coverage counted no hazard while the answer listed one

**Found** by the history tester, a model, whose checker compared `observation_count` with the lists. The hazard's correction was
of a kind that the node's manifest lacked.

**Cause.** Any held correction made its predecessor superseded, and coverage skips those. A correction of an unknown kind is not
listed, so the ranking listed the predecessor again.

**Fix.** Only a correction of a known kind stands in for its predecessors.

**Test.** `coverage_counts_a_hazard_whose_correction_is_of_an_unknown_kind` and
`coverage_counts_equal_the_lists_for_chains_of_corrections` in `crates/cairn/tests/api/consistency.rs`. Both failed before the
fix.

**Cost.** None.

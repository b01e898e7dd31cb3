# A put that was repeated after its eviction counted twice

**Found** by a tester of the core, a model. The answer listed one scan, and `known` had two, with twice the bytes. The station's status
counted one observation more than its listing.

**Cause.** A robot that has evicted an observation cannot recognize its repeat, so that gets a second alias. The status and `known`
counted aliases.

**Fix.** The index counts the further aliases of ids, by two triggers, and the status and the health record subtract them. `known`
counts one summary for each id. Refusing the repeat at the robot was rejected: it would have to remember every id.

**Test.** `a_put_that_is_repeated_after_its_eviction_counts_once` in `crates/cairn/tests/faults/answers.rs`, which was expected to fail, and
`an_id_with_several_aliases_counts_once_and_another_id_with_its_first_bits_counts_too` in `known_coverage.rs`.

**Cost.** The upgrade reads the index of ids once, and each stored or deleted payload takes one more lookup. Neither was measured.

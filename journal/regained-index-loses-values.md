# A node that regained its index lost its revocation

The property test of [the merge](manifest-as-function-of-pages.md) lost an address in 1 of 15,000 histories. A tester, a model, found that a revocation went the same way, also on real processes of 0.4.0.

**How it showed.** A pull displaced `scout`, and the operator revoked it. A page of another copy of the directory, which had replaced its key, returned the index to `scout`, without the revocation and with an old address.

**Cause.** A displaced entry kept no address, and the merge skipped a displaced entry with the owner's name.

**Fix.** The entry keeps all the node's values, and the owner merges its own. An entry that 0.4.0 has signed stays without them, so that old bundles raise no warning after an upgrade. All 15,000 histories now pass.

**Tests.** `node_that_regains_its_index_keeps_its_cutoff_and_its_address` in `cairn-operator/tests/operator/clashes.rs`, and seed 11041 in `convergence.rs`.

**Cost.** About 70 bytes per displaced node.

# An interrupted pull never named the node that had lost its index

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** A pull was killed after it had written the manifest, and was repeated. Neither run named the clash, and the directory kept a plan whose contacts now belonged to the index's owner.

**Cause.** The clash, the warning and the plan's validity all followed from the manifest that the first run had replaced.

**Fix.** A pull that has something to warn of first copies the old manifest aside, and removes the copy when it is complete. A repeat compares with the copy.

**Test.** `pull_that_has_failed_after_its_manifest_still_names_the_clash_and_replaces_the_plan` in `cairn-operator/tests/operator/backups.rs`.

**Cost.** One more synced file in such a pull.

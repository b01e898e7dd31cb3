# One failed read of the archived manifest

Found by the storage2 tester, a model, on real processes.

**How it showed.** A station that rebuilt from its archive got one EIO for the newest manifest, applied the one before it, and listed a retracted hazard, with no error.

**Cause.** A failed read counted as a damaged copy, and only the start read manifests. A start during an outage read none at all.

**Fix.** The search returns the newest intact copy together with the error of any newer one. A task of the worker repeats it until no copy above the manifest in force is
unread, and publishes what it finds to the running node. `cairn import` reports such a copy. Restarting the node to apply it was simpler, but would loop if each start's first read fails.

**Test.** `a_manifest_that_cannot_be_read_is_an_error_until_it_can` in `crates/cairn-archive/tests/archive/recovery.rs`.

**Cost.** One listing of `manifests/` every 30 minutes. Until the retry succeeds, the station answers under the older manifest, and shows the error.

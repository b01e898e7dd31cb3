# Import succeeded without a damaged manifest

Found by the object storage tester, a model, on real processes.

**How it showed.** One byte of an archive's newest manifest was altered. `cairn import` exited with 0 and said nothing, and the importing station listed an observation that this manifest retracts.

**Cause.** The search for the newest manifest only logged a wrong hash, which the command does not print, and returned an older manifest. It already returned an error for a copy that it could not read.

**Fix.** A damaged copy is such an error too, unless an intact copy of it or a newer manifest exists. `cairn import` names it and exits with 1. A station that is rebuilt from that archive reports it in `archive.error` until it has that manifest from elsewhere.

**Test.** `damaged_manifest_is_an_error_unless_an_intact_copy_or_a_newer_one_exists` in `crates/cairn-archive/tests/archive/transfers.rs`. The fix has no cost.

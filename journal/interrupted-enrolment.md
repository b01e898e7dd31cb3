# An interrupted enrolment reserved names without bundles

Found by the operator tester, a model, on real processes of 0.3.0.

**How it showed.** After an interrupt of `fleet add`, the nodes were enrolled and had no bundles. After a power loss, their keys were empty. A repeat was refused, because names are permanent.

**Cause.** The bundles were staged in a temporary directory until the manifest was signed, and their files were never synced.

**Fix.** Bundles are synced in `.staging` before the manifest is signed. Every command first moves those whose keys the manifest lists, and deletes the others.

**Test.** `next_command_finishes_an_enrolment_that_failed_after_its_manifest_was_signed` in `cairn-operator/tests/operator/bundles.rs`. No test in the repository cuts the power.

**Cost.** Two syncs for each file of a bundle, also when a plan is signed.

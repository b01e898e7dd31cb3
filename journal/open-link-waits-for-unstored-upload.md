# An open link waited for uploads that another peer had failed to store

**Found** by the developer of [the previous fix](unwritable-peer-blocks-uploads.md), a model, in the code, and shown on real processes by a tester of that fix, a model.

**Symptom.** A robot had lasting links to two satellites, one with a read-only disk. None of four batches of ten puts was complete on the healthy one after 100 s. A batch takes 9 s on that link.

**Cause.** A link drops an upload that another link has sent. `Unstored` planned only the failing link again, so the healthy one waited for its next plan, up to 600 s later. Later puts also counted as held by the failing peer until its next report, which backs off to 256 s.

**Fix.** `Unstored` from a satellite or station plans every such link. From then until that peer's next acknowledgement, nothing that it is sent keeps an upload off another link.

**Cost.** While a peer's writes fail, uploads go on both links.

**Tests.** `open_link_sends_the_upload_that_it_has_dropped_once_the_other_peer_fails_to_store_it` and `new_upload_goes_on_both_links_until_the_failing_peer_acknowledges_one`, in `cairn-core/src/link/lasting_tests.rs`.

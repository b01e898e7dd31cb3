# A link that reopened at once sent the verified prefix again

**Found** by the core tester, a model, on real processes, from a lead of the history tester.

**Symptom.** A robot was killed in the middle of an upload of 1.5 MB, and restarted at once. The upload took 2.38 MB on the wire, against 1.63 MB after a wait.

**Cause.** The receiver learns that the old connection is dead only when the new one replaces it. It then stores the prefix, and the new link's first offer overtook that write.

**Fix.** A new link reads no message until the transfers of the previous link to that peer have been reported, or for at most 2 s. The same upload then took 1.63 MB.

**Cost.** One sync at the start of such a link.

**Test.** `transfer_resumes_after_its_verified_prefix_when_the_sender_restarts_at_once`, in `cairn-testbed/tests/links/lasting_links.rs`.

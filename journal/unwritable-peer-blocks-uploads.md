# A peer whose writes failed kept every put from all other links

**Found** by the links tester, a model, on real processes.

**Symptom.** A robot had a lasting link to a station with a read-only disk, and a pass of a healthy satellite in every cycle. After 11 passes it had sent 226 transfers to the station and none to the satellite, and nothing was saved.

**Cause.** A link drops an upload that another link has sent. `Unstored` undid that mark, but the broken link then sent the upload again at once.

**Fix.** An upload that a peer has failed to store counts as sent there only once that peer acknowledges it. All ten observations were then saved after the first pass.

**Cost.** After one failed write, an upload may go on both links.

**Test.** `upload_that_one_peer_fails_to_store_goes_on_another_link`, in `cairn-core/src/link/lasting_tests.rs`.

# After a step back of its clock, a sender resent nothing on a lasting link

**Found** by the links tester, a model, on real processes.

**Symptom.** A station's clock was a day ahead during a robot's downloads, and was corrected. The robot evicted those payloads and named them in an intent. At most 1 of 10 arrived in 1,300 s.

**Cause.** A transfer counts as in flight until a time by the sender's clock. The postdated ones blocked the queue of those times for a day.

**Fix.** A step back shifts those times too. All ten then arrived in 11 s. It costs nothing.

**Test.** `evicted_payload_is_sent_again_after_the_clock_has_stepped_back`, in `cairn-core/src/link/lasting_tests.rs`.

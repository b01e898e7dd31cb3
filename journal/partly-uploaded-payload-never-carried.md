# A carrier never got the whole of a payload inside which a pass had ended

**Found** by the links tester, a model, on real processes.

**Symptom.** A robot's last pass ended after 1.4 MB of 3 MB. It was then stranded, and handed a carrier the other 1.6 MB. After 26 cycles no station had the observation.

**Cause.** An upload omits the chunks that a satellite has acknowledged. That also applied to a handover, but a carrier uploads only whole payloads.

**Fix.** A handover offers every chunk. It costs the air time of those chunks.

**Test.** `handover_includes_the_ranges_that_a_satellite_has_acknowledged`, in `cairn-core/src/link/lasting_tests.rs`.

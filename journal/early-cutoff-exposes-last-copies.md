# An upgraded robot evicted last copies after a revocation with an early cutoff

**Found** by a tester of [an earlier fix](two-losses-refuse-captures.md), a model, on real processes.

**Symptom.** The two stations that had saved 22 observations were revoked, with a cutoff 20 cycles before those captures. A robot of 0.3.0 had the only copies, and received the manifest.
It was upgraded and captured, and 15 of the 22 were lost. With the time of the revocation as the cutoff, it kept all.

**Cause.** At its first start under this release, a node dated each revocation by its cutoff, which the operator chooses freely.

**Wrong guess.** The bug was first left open, in the belief that a manifest does not say when a station was revoked. It has since 0.2.0: `revocation_number` is the number of the manifest that made the change, and numbers follow the operator's Unix time.

**Fix.** Such a node dates a revocation by the latest of three durable times: that number, the cutoff, and the last record of that station which the node holds.
The record covers a slow clock on the operator's machine, and a manifest that was published long after it was signed. The script has such a clock, 200 days slow, and the robot holds both stations' receipts.
A revocation by 0.1.0 has no number, and counts from its news.

**Tests.** In `cairn-core/src/tests/eviction/last_copies/captures.rs`: `upgraded_robot_dates_revocations_by_their_times_and_not_by_an_early_cutoff` and `upgraded_robot_keeps_what_stations_saved_long_after_their_revocations_were_signed`.
In cairn-operator: `revocation_time_is_that_of_the_signature_unless_the_cutoff_is_later`.

**Cost.** A full robot that is upgraded within 16 cycles of two revocations, or after two by 0.1.0, [refuses puts until a receipt arrives](two-losses-refuse-captures.md). Moving a cutoff renews the date.

**Limit.** All three times are too early if both stations kept saving for over 16 cycles after the cutoffs and the signatures, and the node holds no record of theirs from that time. It then treats those captures as ordinary cache, as 0.3.0 does.

# A revised plan overbooked a station's only antenna

Found by a developer, a model, in a unit test. It was the control of a test for the known gap with several antennas ([plan-revision.md](plan-revision.md)), and failed.

**Symptom.** A contact had 90 s left at a revision, and the station's next one began at once, without the time to finish or to slew.

**Cause.** A window opens only once the finishing contact is over. But the last step of the choice, which extends each contact over idle time, took its bounds from the input row.

**Fix.** It takes them from the window. A plan without a previous one has the same bounds as before.

**Tests.** `revision_waits_for_the_finishing_contact_of_one_antenna`, in `cairn-operator/src/choice/tests.rs`. `revision_waits_for_the_finishing_contacts_of_several_antennas` is expected to fail.

# A revised plan overbooked a station's only antenna

Found by a developer, a model, in a unit test. It was the control of a test for the known gap with several antennas ([plan-revision.md](plan-revision.md)), and failed.

**Symptom.** A contact had 90 s left at a revision, and the station's next one began at once, without the time to finish or to slew.

**Cause.** A window opens only once the finishing contact is over. But the last step of the choice, which extends each contact over idle time, took its bounds from the input row.

**Fix.** It takes them from the window. A plan without a previous one has the same bounds as before.

**Several antennas, and channels.** That gap had another cause: a window cannot wait for one of several antennas, so finishing contacts were not counted at all.
Each now holds an antenna of its station until it has slewed, and a feeder or robot channel of its satellite until it ends. Plans without a previous one do not change.

**Tests.** In `cairn-operator/src/choice/tests.rs`: `revision_waits_for_the_finishing_contact_of_one_antenna`, `revision_waits_for_the_finishing_contacts_of_several_antennas` and
`revision_waits_for_the_finishing_contacts_on_the_channels_of_a_satellite`.

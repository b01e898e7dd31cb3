# An upgrade left intact records in the quarantine, and called them damaged

Found by the upgrade tester, a model, on real processes.

**How it showed.** A station of 0.3.0 had quarantined ten intact records of a robot that was enrolled after it. After the upgrade it served none of them, and its status advised deleting them.

**Cause.** A bundle of 0.3.0 has no `received.records`, so the store opened under the manifest of the enrolment, which lacked the robot's key. The start opened it again only for new kinds,
and `cairn repair` never read the stored manifest.

**Fix.** A start opens the store again if that has a later manifest and the quarantine has records. The repair applies the stored manifest first.

**Test.** `upgrade::the_first_start_or_repair_takes_back_the_quarantined_record_of_a_later_robot` in cairn's `storage` tests.

**Cost.** With a read-only bundle, each start opens the store twice until the quarantine is empty.

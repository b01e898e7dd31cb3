# A restored bundle refused the archive that had replaced its own

**Found by** a tester, a model, on real processes.

**How it showed.** A bucket was replaced, and later the disk, with the bundle on it, was restored from an older backup. The station did not start, or stayed in an outage.

**Cause.** Only the bundle recorded the replacement.

**Fix.** A station remembers the claims that it has left, and each new claim lists them. It accepts a claim that lists the one to which it is bound, and checks every pack.
It accepts none that it has itself left: otherwise a mount point that it once claimed would turn each unmount into a loss.

**Test.** `rollbacks::a_disk_and_bundle_from_before_the_replacement_of_the_archive_accept_its_successor` in cairn-archive.

**Cost.** One more member of the claim, which earlier releases ignore. A claim of theirs lists nothing, and is never replaced; such a restore needs `cairn archive declare-lost` at the old location, as the error says.

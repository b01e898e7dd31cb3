# An import took a diverged manifest for an older one

**Found by** a tester of upgrades, a model, by reading. The tester of the operator's tools, a model, showed it on real processes.

**How it showed.** A station and the operator's directory were destroyed after a retraction that no other station had. The operator pulled from another station, revoked the lost one, and imported its archive.
The import exited with 0, and the retracted observation was in answers.

**Cause.** Status 409 counted as "the station's manifest is newer". It also answers a manifest that has diverged.

**Fix.** After a 409, the import merges the archive's pages with the station's in memory, and fails with the changes that the station lacks.

**Rejected.** Sending only the newer pages. Without its page of members, a period that 0.3.0 has retracted can apply to another robot.

**Test.** `import_fails_while_the_station_lacks_a_change_of_a_diverged_manifest`.

**Cost.** The observations are still imported, so a retracted one is listed until the operator repeats the retraction.

# A successor refused what robots had signed with keys from after the backup

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** One robot was enrolled after the trusted backup, and another got a new key. The successor held 5 of 15 saved observations. Repeating the two changes made new keys, and did not help.

**Cause.** A successor had only the backup's keys, and no command added an old one.

**Fix.** `cairn import --adopt NAME` signs the robot's keys from the sources' manifests into the successor, as replaced keys. A robot that the successor lacks gets its old index and a bundle; revoked placeholders fill the indexes before it. If the index or the name is taken, it becomes a displaced node, whose observations verify under its own name.

Adopting every key unasked was rejected, because the holder of the leaked root key can enrol robots too.

**Test.** `import_adopts_the_robots_and_keys_that_the_backup_lacks` in `cairn/tests/operator/succession.rs`.

**Cost.** The operator must name the robots. A key that a thief has added to such a robot is trusted with the others, as is every observation that it has signed.

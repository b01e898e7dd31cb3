# A station that could not verify the signing key went on claiming

Found by a tester (a model) on real processes of 0.5.0 and 0.4.0. Another script of the same tester showed the second cause.

**How it showed.** After `fleet delegate --force`, the signing key undid a retraction. A station and a robot of 0.4.0 agreed on the old manifest, so the robot's check passed without the hazard, indefinitely. And a directory that lacked a node of 0.4.0 delegated without `--force`.

**Cause.** `--force` covered stations too. The guard tested only the directory's members.

**Fix.** The first delegation is refused, whatever the options, while an unrevoked station has not reported release 0.5.0 or later. `fleet publish` repeats that test, because `delegate --force` may run offline. All guards of upgrades test the nodes of both manifests.

Refusing links with 0.4.0 does not replace this. Such a station and its robots still link with each other, and with one other station it claims alone. For the same reason, a station without any report counts as old. The commands wait 10 s for one: without that, a delegation right after the stations' start was refused.

**Test.** `first_delegation_waits_for_each_station_and_for_nodes_that_the_directory_lacks` in `cairn/tests/operator/signing_keys.rs`.

**Cost.** A station that has never reported must run or be revoked before the first delegation.

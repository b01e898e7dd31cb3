# A stolen robot's backdated corrections survived its revocation

**Found** by a model that played the operator, on real processes. Ten one-byte puts on a stolen robot withdrew 160 hazards of another, with
capture times before the theft. After `fleet revoke --cutoff` with the time of the theft, 0 of 160 were current, and the check passed.

**Cause.** A revocation retracted by capture time, which the signer chooses.

| Option | Result |
| --- | --- |
| A cutoff before the robot's first capture | Restored the hazards in 76 and 90 s, but also removed the robot's genuine ones. |
| Ignore a correction that is dated before its target | The thief picks a time between the hazard and the theft. It does nothing about scans. |
| Cut off at the sequence numbers that stations had receipted at the theft | Not built. Receipts have no times, the operator may not know the time of the theft, and genuine hazards that were uploaded later would be lost. |
| **Keep listing the robot's observations, and let them hide nothing of others** | Chosen. It needs no time. An extra entry costs a detour; a hidden hazard can cost the robot. |

**Fix.** `Retractions::is_unconfirmed` is the one test, and everything that can hide asks it when it reads. Nothing stored changes, so an undo restores all.

- The store applies an unconfirmed correction, or its mark, only to an observation of the same robot. Queries, watches, listings, STAC, exports and the planner's superseded scans all read through that function.
- The ranking finds the best scans without the unconfirmed ones, and then those of each revoked robot against that result. So a revoked robot hides neither the others' scans nor those of another revoked robot, and its own history stays redundant.
- Unconfirmed entries come last under a limit, and count in neither `covered_share` nor `estimated_recall`. A false scan on board would otherwise pass the check while the genuine one is still missing.
- The planner gives an unconfirmed item the lowest level. At first that was only for scans, but a false hazard or correction also keeps the payloads of the hazards under it from being prefetched. Leaving it out of the index would stop its delivery to ground that nothing else covers. Leaving it out of a robot's holdings alone would send every redundant one, again after each eviction.
- The digest that claims depend on covers the unconfirmed robots, so a node that still applies the false corrections, as release 0.4.0 does, gets no new claim from one that does not.

No node ever dropped a hazard's header because of a correction, so hazards are listed again with the manifest. Scans and payloads return with the next passes.

**Confirmations** are in the manifest's page of settings, where 0.4.0 ignores them. In the list of retractions, 0.4.0 would have read one as an empty period, or as the undoing of a retraction of the same id.
A confirmation of a whole robot names the number of its revocation. Comparing change numbers instead would let one copy of the directory confirm a theft that only another copy knew of.

**Two further leaks**, which a model that had not written the fix found on real processes:

- `cairn-map` drew unconfirmed tiles, because no entry said that it was one. A false flat tile made unscanned ground passable, and a false steep one closed another robot's flat ground. Entries now have `is_unconfirmed`, watches report its changes, and the map skips such tiles. A `value` of 0 would not do: a tile of a kind without weight has it too.
- An unconfirmed correction superseded a confirmed observation of the same robot. If that one had corrected another robot's hazard, neither was current. It now applies only to unconfirmed ones.

The same tester saw a full robot get back 18 of 18 displaced scans within a cycle of the revocation, and a robot of 0.4.0 under upgraded stations fail its check, as intended, until the operator confirmed the revoked robot.

**What remains.** A thief's corrections still apply to that robot's own earlier observations. Voiding those would bring back everything that the robot had rightly corrected, so the operator retracts them, or confirms the originals. That was [later reversed](thief-withdraws-own-robots-hazards.md).
An unconfirmed item on board ties with others that are over 10.6 half-lives old, which have the lowest level too, and so delays them until its eviction. A station with over 50,000 candidates prefetches neither, so an unconfirmed hazard then stays pending unless an intent names it.

**Tests.** `tests/cases/revoked_robot_hides_others.py` and `revoked_robot_tile_opens_map.py`, on real processes, and the tests with `unconfirmed` or `confirmations` in their names.

**Cost.** A robot that was merely retired needs one `fleet confirm`. Each revoked robot with scans in the queried ground adds one pass over the best scans.

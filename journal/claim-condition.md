# One condition for a claim of completeness

## Problem

Testers, all models, found eight ways in which `check_limits` passed without a hazard that the named station held. Each has its own file:
[a grown block](grown-block-escapes-history.md), [a forgotten omission](restart-forgets-omitted-history.md),
[a change of kinds](summary-claim-counts-for-headers.md), [a station that cannot write](read-only-station-claims.md),
[a skipped alias](skipped-alias-escapes-claim.md), [a shared clock lead](shared-clock-lead-postdates-claim.md) on a satellite and on a robot, and
[an undone retraction](marks-outlive-undone-retraction.md).

They had one cause. A claim followed from the absence of known work: an empty queue, no waiting copy, no recorded omission. Any event that
the bookkeeping missed made it false. The random test had no old captures, retirements, changes of the manifest or clock steps.

## The condition

A node claims only what its records show: each observation that the station held at `through` is stored by the receiver, or is excluded by `since`.
[headers.md](../docs/claims.md) has the record for each hop.

| Question | Options | Choice |
| --- | --- | --- |
| How a sender knows that it has sent everything | Keeping the omitted members per block repairs one path. | It records what it has sent, and compares that with its index before each claim. A missed arrival then only delays a header. |
| How a station knows after a start | Listing the archive at every start needs no checkpoint, but a listing names ranges of aliases, which after a restoration can span a year. | A stream stays live until a checkpoint covers it. |
| Claims of release 0.3.0 | Any part of one can be false, and a receiver cannot tell which. | Claims and marks have a version, and older ones do not count. A station derives its omissions again at its first start. |

## The property test

`claims_are_true_under_random_events_and_return_afterwards` (cairn-core, `headers/tests/random_claims.rs`) runs six exchanges on in-memory links
for 150 seeds. It has captures up to 30 days old, slow and interrupted passes, restarts, retirements, small tables, failed and blocked writes, changes of kinds,
retractions and their undoing, and shared clock steps. Each second it compares every claim with what the station held. Afterwards a robot must get a fresh claim of every age.

Runs of some thousand further seeds found four more faults in the first version of the fix:

| Fault | Fix |
| --- | --- |
| A claim waited in a link while its receiver was paused, and the delay hid the sender's lead. | A step or pause makes a node repeat its requests. |
| A robot's clock was corrected at a restart, hours after its last write. | A robot with marks stores its clock every 2 minutes. |
| One write returned a block twice, first as wholly retracted. Its deletion did not end the request. Only simulated stores do this. | Every deletion ends the request. |
| After a step back, the time of a station's last write was too late by part of a tick. | It has the same margin as the copies. |

Two failures were the test's. Clocks that lag together date a claim early, when the station may have had a header that it has since deleted. And a relay that has only
the summary of a distinct observation rightly says `lacks_history`.

## Cost

- An upgraded robot has no claim until a pass of an upgraded satellite that has met an upgraded station. In the documented order of upgrades, that is its next pass.
- A sender compares its index every 30 seconds of a link, where it did so once per request.
- A station writes its state every 2 seconds while a satellite or robot is linked, unless it copies headers.

# A capture displaced the second copy of an observation that one station held

Found by a developer, a model, on real processes, by rerunning the script of an earlier bug. It failed in 5 of 5 runs, and passed at 7807978.

**How it showed.** Both stations lost their disks, and a robot restored its cached copy to both. One was then revoked. The robot restarted and filled its store with captures, which displaced the copy. One station alone held it.

**Cause.** The [fix for refused captures](one-receipt-leaves-store-in-custody.md) let a capture displace every copy in custody whose holder had signed since the latest loss (`select_displaced`), however few there were.

**Fix.** That exception is gone. Others' copies at risk keep at least half of the store, which is also the share up to which they enter custody. Only the excess gives way, the copies of a running station first.
A copy stays if its eviction would leave less than half, so a single large one does too.

**Tests.** In `tests/eviction/last_copies/captures.rs` of cairn-core: `captures_displace_no_copy_that_the_robot_has_restored_to_one_running_station` and `one_receipt_after_the_news_frees_only_the_custody_beyond_half_of_the_store`.

**Cost.** While only one station holds a full robot's cache, captures get half of the store. With one station left, a robot of 8 MB accepts 14 of 27 puts in place of all, on real processes. It could save none of them until a second station exists.

**What stays open.** A copy with one valid receipt still gives way if it exceeds that half, or if other custody had taken the half when it became at risk. It is lost if its station's disk then fails too.
On a full disk, one of two must give way: the capture has no copy at all, and this observation has one. Keeping every such copy was the behaviour at 7807978, where the robot accepted 2 of 12 puts for as long as one station remained.
`captures_displace_no_copy_with_one_receipt_however_many_the_robot_has` is expected to fail.

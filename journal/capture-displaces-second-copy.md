# A capture displaces the second copy of an observation that one station holds (open)

Found by a developer, a model, on real processes, by rerunning the script of an earlier bug. It fails in 5 of 5 runs, and passes at 7807978.

**How it showed.** Both stations lost their disks, and a robot restored its cached copy to both. One was then revoked. The robot restarted and filled its store with captures, which displaced the copy. One station alone held it.

**Cause, from the code.** 198a030 lets a capture displace a copy in custody whose holder has signed since the latest loss (`select_displaced`). That ended the refusal of every capture while one station remains, and gave up custody until two stations hold the copy.

**Fix.** None has been tried. On a full disk, one of the two must give way: the capture has no copy at all, and the displaced observation has one.

**Test.** None yet.

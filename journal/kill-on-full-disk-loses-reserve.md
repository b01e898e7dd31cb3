# A kill on a full disk gave away the reserved space

Found by a developer, a model, when `a_killed_robot_starts_on_a_full_disk_again_and_again` failed in 6 of 12 runs under load.

**Cause.** A commit on a full disk released all of `ballast`, and took it back afterwards. A kill in between let whatever fills the disk take it, and a later start had no room.
0.3.0 lost the file in 10 of 12 runs of a script that kills just after the start.

**Wrong guess.** The attempt to add checksums to an old index deleted the log at each start, and so gave up its blocks. That is fixed too, but the test still failed.

**Fix.** The space is released in doubling steps from 32 KiB, separately for the commit and for its checkpoint. The test then passed 24 of 24 runs.

**Cost.** Up to eight attempts for a commit on a full disk. A kill during a start can still lose the reserve.

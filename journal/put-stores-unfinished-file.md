# `cairn put` stored the start of a growing file

**Found by** a model that appended to a file throughout a put. The command succeeded, and the truncated observation was permanent.

| Test | Misses |
| --- | --- |
| The size and time before and after the read | Nearly every writer: the read of 1 MB takes under a millisecond |
| No change for a settling time | A writer that pauses for longer |
| A read lease, which Linux refuses while the file is open for writing | A writer that opens the file for each append; other users' files; NFS and SMB |

**Fix.** All three. The settling time is 0.5 s from the last change, or 2 s where no lease can tell. A pipe is read to its end. The Rust, Python, C++ and ROS clients take bytes, and no path.

Our first version took that time from `mtime`. A second model's writer, which opened the file for each append, then passed in 4 of 4 puts when it set `mtime` to the capture's time,
and in 4 of 10 on ext4 with times in whole seconds. The time now comes from `ctime`, and a whole second counts as up to 2 s later, for FAT: 0 of 14 pass.

**Cost.** A file that was just written waits for up to 0.5 s, also after a rename. A program that keeps its finished file open for writing must close it, or use a pipe: nothing tells it from a paused writer.

**Limit.** A writer that has closed the file, and pauses for longer than the settling time, looks finished. So does one that keeps it open, where no lease can tell.
A file server whose clock was behind shortened the settling time, until [`ctime` counted only on local disks](ingest-skips-or-truncates-files.md).

**Test.** `commands::put_refuses_a_file_until_its_writer_has_finished`.

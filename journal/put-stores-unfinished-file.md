# `cairn put` stored the start of a growing file

**Found by** a model that appended to a file throughout a put. The command succeeded, and the truncated observation was permanent.

| Test | Misses |
| --- | --- |
| The size and time before and after the read | Nearly every writer: the read of 1 MB takes under a millisecond |
| No change for a settling time | A writer that pauses for longer |
| A read lease, which Linux refuses while the file is open for writing | A writer that opens the file for each append; other users' files; NFS and SMB |

**Fix.** All three. The settling time is 0.5 s from the last modification, or 2 s where no lease can tell. A pipe is read to its end. The Rust, Python, C++ and ROS clients take bytes, and no path.

**Cost.** A file that was just written waits for up to 0.5 s. A program that keeps its finished file open for writing must close it, or use a pipe: nothing tells it from a paused writer.

**Limit.** A writer that has closed the file, and pauses for longer than the settling time, looks finished.

**Test.** `commands::put_refuses_a_file_until_its_writer_has_finished`.

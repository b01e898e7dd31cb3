# A log pipe that nobody read stopped all links

**Found** by the tester who followed other projects' bug reports, a model, on real processes.

**Symptom.** Once the pipe of standard error was full, a robot uploaded nothing and ignored SIGTERM, while `/healthz` gave 200.

**Cause.** Every thread wrote its own log lines, and blocked in the write.

**Fix.** Lines go through a queue of 1 MiB to one thread. A full queue drops lines, and their number is logged once it has drained.
Three other writes could block in the same way: a panic's message, the ready line on standard output, and the final error. Each now waits for at most 2 s.
We wrote the queue ourselves, because a panic and a restart need to wait for it with a timeout, from any thread.
An error in the bundle, which comes before the node has started anything, is still printed directly.

**Cost.** SIGKILL or an abort loses the lines that are still queued. With a stalled reader, a stop takes 2 s longer.

**Tests.** `node_starts_and_stops_while_nothing_reads_its_log` in `cairn/tests/node_process.rs`, and the test in `cairn-node/src/log_queue.rs`.

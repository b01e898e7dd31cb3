# A stalled disk at the receiver blocked control messages

**Found** by reading, and first noted in [transport.md](transport.md). We reproduced it with daemons in one process, by blocking the writes to a robot's segments.

**Symptom.** While the write blocked, a new plan did not reach the robot over its open link. Neither would a revocation, or news of void receipts.

**Cause.** The receiver read no more of the payload stream. Its unread bytes filled the connection's flow-control window, which the control stream shares.

**Fix.** Once a write has blocked for 10 s, the receiver treats it as failed, and reads and drops payloads until it returns. It asks for them again, as after any failed write.

The earlier note blamed the sender's single writer. A second writer would not help, because the window is what binds. A window for each stream would, but quinn cannot change that during a connection, and links need a window that grows.

**Cost.** Control messages still wait for up to 10 s. During a stall, the link carries payloads that are dropped, at intervals that double.

**Test.** `control_messages_pass_the_payloads_of_a_stalled_disk`, in `cairn-testbed/tests/links/stalled_disk.rs`.

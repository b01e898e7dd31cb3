# An abandoned request replaced the intent that followed it

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** A client gave up on `intent set next` with a long route, and set `next` to a short one. The node acknowledged the short route, and then applied the long one: in 15 of 15 rounds
with 3,000 positions and a paused node, and without any fault with 15,000. A DELETE, a position and a download budget could be undone likewise.

**Cause.** Writes were applied in the order in which their validation ended, and a closed connection did not stop one.

**Options.** They were compared by reasoning, not measured.

| Option | Verdict |
| --- | --- |
| A sequence number from the client | Exact, but it does nothing for existing clients, `curl`, or two runs of a command. |
| Refuse every write whose connection has closed | A client that closes only its sending direction, such as `nc -N`, looks the same, and works with 0.5.0. |
| Serialise by arrival | Not enough: a node that resumes reads both requests at once. Needed for a client whose abandoned connection is still open, as that of the Python client is for a moment. |
| Refuse a closed connection's write if another has committed since its accept | Not enough: the later write can use a pooled connection while the abandoned one is still in the listener's queue. |

**Fix.** `cairn-node/src/api/write_order.rs` combines the last two, and dates a connection by the last moment at which the listener's queue was seen empty. It asks the kernel for the end of the input (`POLLRDHUP`),
because the runtime's own notice can come after the handler has run, and unread bytes, such as TLS's `close_notify`, hide it from a read. An abandoned write that has another waiting behind it is refused before its validation,
or a client whose timeout is shorter than the validation would build an endless queue.

**Test.** `tests/test_write_order.py`, and the module's own tests for the listener's queue and the order of arrival.

**Cost.** A write waits for the running one of the same resource, its sync included. On a loaded machine (real processes, three alternating runs), eight concurrent writers of the position
fell from 508 to 590 writes a second to 138 to 154, because they no longer share syncs. One writer is unchanged: 98 to 124 before, and 105 to 126 after.
A half-closing client gets 409 if another connection writes that resource at the same time.
A proxy that delivers an abandoned request later, and keeps its connection open, defeats this, and so does a retransmission: those need [a number from the client](retransmitted-write-replaces-later-one.md).

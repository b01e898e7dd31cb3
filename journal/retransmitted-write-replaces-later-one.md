# After an outage, a retransmitted write replaced a later one

Found by a tester (a model) on real processes, after the [first fix](abandoned-write-replaces-later-one.md).

**Symptom.** With a round trip of 60 ms and an outage of 2.8 s, the Python client gave up on an intent and set another. The abandoned one replaced it in 10 of 10 rounds.

**Cause.** The client's kernel retransmits after `close()`, and the request arrives before the end of the connection. The first fix assumed that both arrive together, which holds only on loopback.

**Options.** Only the first was measured; the others were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Close with a reset | 0 of 5 rounds. But reqwest has no such option, and it does not pass a proxy. |
| A client id and a counter | Does not order two runs of a command, or a client and its replacement. |
| The version that the client last saw, as with `If-Match` | Exact, but a first write needs another round trip, and a frequent writer starves the others. |
| One number per resource, from the client's clock | Chosen. |

**Fix.** The header `Cairn-Write-Sequence`. The node refuses a number that does not exceed the resource's highest, and names that. A client that still waits repeats with a higher one, so a wrong clock costs a round trip.
An abandoned request has nobody to repeat it. After four refusals a client sends no number, so contention cannot starve it.

**Tests.** `delayed_write_on_an_open_connection_is_refused_after_a_later_one` in the `api` suite, and `tests/test_write_order.py`.

**Cost.** A concurrent writer that is overtaken sends its request again.

**Open.** A write without a number can still be reordered: that of a client of 0.5.0, of `curl`, or a fifth attempt. The node forgets the numbers at a restart, which only a proxy's request outlasts.
Two processes are ordered only if the later one's clock has passed the earlier one's number.

# A station panicked when a neighbour stopped

**Found** by the links tester, a model, on real processes: in 5 of 9 fleets of seven stations with slow terrestrial links.

**Symptom.** After SIGTERM to one station, another exited with 101: `no link to node index 1 is open`.

**Cause.** `Backbone` kept a closed link until the next tick. If a third station reported within that second that it had stored one of the link's first copies,
the station looked the link up to rerank its queue. A link that reopened within the second also inherited the state of the old one.

**Fix.** Closing a link removes it from `Backbone`. We read the other tables that index the open links by a stored peer (loader, expedited receipts, named payloads, relay, unmet demands), and each forgets a closed link.

**Cost.** None.

**Test.** `station_survives_a_report_that_names_the_first_copies_of_a_closed_link`, in `cairn-core/src/tests/peer_input.rs`.
That file also mutates every type of message and record to extreme values, between random opens, closes and ticks. 1,200 seeds of 400 steps found no further panic.
They do not cover the bodies of header batches, which the harness cannot produce, nor the operator's pages, which the daemon decodes.

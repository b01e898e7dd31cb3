# A station whose reads failed hid the stations behind it

Found by the fault search, in the simulator, in its first 300 seeds with faults that never end (seed 9 of `--stressors permanent-faults`).

**How it showed.** Three stations formed a chain, and the middle one could write but not read. What one end saved never reached the other, although satellites met both.

**Cause.** A station requests no relay to a neighbour's neighbour. It could see that the neighbour was full or failed to write, but a failed read shows only on the other link.

**Fix.** A station leaves a peer out of the neighbours that it lists while a read for that link has failed in the last 5 minutes, as it does for a slow link. The message is unchanged, so 0.3.0 reacts to it too.

**Test.** `station_whose_reads_fail_lists_no_neighbor_until_they_work`, and the regression `9-unreadable-middle-station`.

**Cost.** By reading: one failed read makes the neighbours compare holdings, and may start relaying for 5 minutes.

**It missed failed reads of the index** (seed 7503555). A comparison of holdings reads the items before any payload, so a station whose disk failed altogether never got as far as a transfer, and its peer, which had lost files, stayed supplied in the others' view.
Those reads now count too. The regression is `7503555-peer-cannot-read-its-index`.

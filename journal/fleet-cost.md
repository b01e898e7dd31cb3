# The cost of the whole fleet

The target was a quarter of the CPU time and a third of the memory of 051559b. We reached about the same CPU time, and 70% of the memory.
[planner-cost](planner-cost.md), [compact-headers](compact-headers.md) and [link-scheduler](link-scheduler.md) have their own parts. Their gains paid for
the scans' summaries, fair shares and the replication backlog.

## The profile is flat

100 robots for 24 hours on one thread, at 7f4fd23. No function has over 5% of the samples, with its library calls: the driver's event loop 4.5%, a tile's layers 2.8%,
the header index's lookup 2.5%, the candidate index 2.4%. A chosen plan has the same profile. Each observation is stored at twelve stations, and each of them touches about ten tables
that are no longer in the processor's cache.

| Idea | Result |
| --- | --- |
| A small alias set without allocation | Not built. Alias sets take 16%, and we guessed that short-lived sets caused that. The callers are in fact the long-lived ones (the backlog 1.9%, the held set 2.5%), so the time is probably cache misses. |
| One bitmap word per 64 aliases in a hash table | Not built. A stream of a year would take 260 KB in every set, where runs take a few bytes. |
| Keep the items of unknown kinds in a set, in place of a scan every 10 minutes | Removes 1.2% of the samples. Kept. |
| Thin link-time optimization, with one code generation unit | With the row above, 400 robots for 6 hours, alternately on an idle machine: 171, 182 and 199 CPU s against 196, 201 and 209. The build takes 234 s in place of 128. Kept. |
| Delta-coded varints for the recorder's logs of events and arrivals, and rule B's hops in batches | By their layout, about 4 bytes per entry in place of 8 and 12. Not measured by itself. Kept. |

A factor of four needs fewer touches per stored copy: for example, stations that offer, store and receipt runs of one stream, not single observations. [We then tried that](transfer-cost.md), and it was wrong.

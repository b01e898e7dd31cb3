# Deleting the header and link code for releases before 0.4.0

A release links only with the one before it. Batches of envelopes, `cairn/1`, unfragmented bulk messages, the count of uncounted headers and summaries without footprints are gone.
On real processes, three mixes of 0.4.0 and this code saved observations and delivered hazard headers and summaries over robot, satellite and station links in both directions (1 run each).

A stored summary of 0.3.0 is cache, so a migration deletes the summaries of its block and withdraws the marks. One that a node of 0.4.0 relays fails its batch. Dropping it silently would leave `known` too low under a claim.
The simulator had charged links for no summary's footprint, and now does.

These looked deletable, and stay:

| Code | Why |
| --- | --- |
| The two fields that name the compact encoding | Release 0.4.0 reads an absent one as another encoding. |
| The optional `global_aliases` | Its absence means "not a satellite". An empty set would make a peer of 0.4.0 send every global correction again. |
| The test of a claim's version | Release 0.3.0 offers `cairn/2` too, so it still links, and its claims can be false. |
| Most optional fields of a health record | Stored records lack them, and the simulator has no driver's report. |

# A full satellite refused or evicted the payloads that an intent names

Found by the answers tester, a model, on real processes: eleven robots with different intents, and two satellites of 20 MB.

**Symptom.** Named payloads took up to 7 cycles, where they take 1 to 2 with large satellites, while scans for later intents kept arriving.

**Cause.** Only a link's first offer could displace what a satellite had staged, and a station offers a named payload once it has read it from its index, which can be later.
A satellite also scored a named payload only by forecasts, so one that needed two passes was the first to be evicted between them.

**Fix.** An immediate offer of a delivery displaces staged copies as a first offer does. Within its tier, a satellite evicts last what a demand names.
With the first change alone, small payloads took 1 cycle and one of 4 MB still 6. With both, that one took 1.7.

**Cost.** Each ranking decodes the named aliases of every demand. Copies that a station needs still outrank a named payload, so it waits on a satellite that is full of those.

**Tests.** `named_payload_displaces_the_deliveries_of_the_same_load` and `satellite_evicts_a_payload_that_a_demand_names_after_the_others`.

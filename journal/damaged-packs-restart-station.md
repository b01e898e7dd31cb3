# Two damaged packs restarted a station for ever

**Found by** the tester of object storage, a model, on real processes.

**How it showed.** On a new disk, a station with one refused and one altered pack restarted 159 times in 60 s.

**Cause.** The refused pack made the adoption repeat. Each repeat indexed the altered pack, which restarts the node, and its check dropped it again.

**Fix.** An adoption skips the packs that a check has found damaged at this location. `cairn archive declare-lost` also ends the wait for a pack that cannot be indexed.

**Test.** `outages::a_repeated_adoption_does_not_index_a_damaged_pack_again` in cairn-archive.

**Cost.** A damaged pack that the operator restores returns with the first listing, a few seconds after the start.

# Retired observations stayed `saved` during an outage

**Found by** a tester of the fixes for object storage, a model, on real processes.

**How it showed.** Both holders called an old observation `saved`, and counted it so, although neither could read it.

**Cause.** For a retired stream, a station always counted itself. It counted a peer unless that had named the loss or was catching up, and an outage of a whole location does neither.

**Fix.** A station counts itself only if it can read the payload. Its summary reports an outage that is too large to name, and its peers then count it for no retired stream.

**Test.** `archive_outages::retired_observation_is_not_saved_during_an_outage_at_one_of_its_two_holders` in cairn-core.

**Cost.** During such an outage, peers also leave that station out for its local payloads, whose receipts are void too.

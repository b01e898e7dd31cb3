# A station that gained a kind claimed a history that it had not listed

**Found** by the fault search: in seed 41000078, simulated, a robot's answers claimed every hazard of any age, and lacked those of the preloaded history.

**Cause.** When a manifest adds a kind, a station copies the headers of its payloads again, and notes which are too old to travel unasked. It asked its store for the payloads outside its memory only if it had retired streams.
The simulator's history is in the store, but in no live or retired stream, so the station noted no omission and claimed `since` without a limit. A real store has no such payloads that we know of, so the wrong answer
needed the simulator's shortcut. We first suspected the station's earlier rollback.

**Fix.** A station now lists its store after every change of kinds or undone retraction, as it does at a start. The claim thus no longer depends on the count of retired items, and the table does this itself,
in place of each caller. The cost is one listing per such change.

**Test.** The seed, as the regression scenario `41000078-new-kind-with-history`.

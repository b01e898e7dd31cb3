# Two nodes with one index

Found by the second core tester, a model, on real processes of 0.3.0.

**How it showed.** A directory restored from a backup enrolled a robot with an index that the original directory had already given to another. After the documented `fleet pull`:

- The first robot's saved observations no longer verified. No station took them, and they were lost once the two disks that held them had been replaced.
- A period that was retracted for one robot hid the other's hazards.

**Cause.** The merge kept the loser's keys as replaced keys of the winner, but an envelope's `source` must also equal the name at its index. A retracted period named its source only by index.
Renaming a repeated name to `NAME (index N)` had the first effect too.

**Fix.** A member lists the nodes that it has *displaced*, each with its name and keys. An envelope, a signed row or a group of such a key verifies under that name. A pull from a directory or
station that still has the loser's entry adds it to a manifest that 0.3.0 has merged. A retracted period carries its source's name, and
[applies only to that node](retraction-hides-displaced-robot.md). `replace-key --undo` cannot return to a displaced node's key.

| Option | Why not |
| --- | --- |
| Random indexes, which cannot clash | An index is 16 bits of every alias, and a position in the manifest's pages. |
| Accept any source name from a replaced key | A stolen key could then sign for every robot. |

**Tests.** `cairn-operator/tests/operator/clashes.rs`.

**Cost.** A retracted period grows by its source's name. The operator's `cairn` of 0.3.0 refuses to sign a manifest that has either new field, and nodes of 0.3.0 still refuse the loser's observations.

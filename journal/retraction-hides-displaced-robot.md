# A retracted period hid the captures of another robot with the same index

Found by the developer of the fix for [two nodes with one index](node-index-clash.md), a model, in a unit test, and confirmed on real processes. Release 0.3.0 has it too.

**How it showed.** Two copies of the operator's directory gave one index to `rover` and `scout`. After a period of `rover` was retracted, a station listed none of the five hazards of `scout`.
The pull also dropped the retractions of the displaced robot, and a listing by `source` returned both robots' observations.

**Cause.** A period was matched by the node index in an alias. Items and the rows of the index have no name.

**Fix.** One node signs a whole stream, so any of its headers names the source of all. For an index with two nodes, a period carries its source's name, and a node reads the source of each such stream from its store: at a start, with a new manifest, and before the state machine hears of a new stream.
Until then, the stream has the periods of both nodes. Tables of headers ignore these periods, because they must get a header to learn its source.
A displaced node keeps its periods and its cutoff, in fields that 0.3.0 does not read. `fleet retract --source` and `--undo` find it by name.

| Option | Why not |
| --- | --- |
| Keep two directories from giving out one index | They share no state. Random indexes would need gaps in the list of members, which 0.3.0 reads by position. |
| A hash of the name in the stream's nonce | It helps no existing stream, and makes equal aliases likelier. |
| The pull lists the displaced node's streams | The nodes are wrong until then, and its backlog arrives later. |

**Tests.** `tests/cases/retracted_period_hides_displaced_robot.py`, and in `cairn-operator/tests/operator/clashes.rs`: `period_or_cutoff_of_one_node_retracts_only_its_own_captures_until_it_is_undone`,
`pull_hides_the_periods_of_the_displaced_node_from_earlier_releases` and `period_of_a_displaced_node_that_is_enrolled_again_covers_both_its_indexes`.

**Cost.** The retracted headers of such an index still travel and take space. A robot that has only summaries of one of its streams counts the retracted ones in `known`. Nodes of 0.3.0 match by index.

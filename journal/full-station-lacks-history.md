# A full station lacked history although it had every header

Found by a tester of [the horizons](../docs/claims.md), a model, by reading and then on real processes. Both causes need a fleet that is older than the retention of headers.

## After a restart (fixed)

**Symptom.** A station of 20 MB was full for 30 days, in which the fleet saved 4,600 scans. Its robot passed its check. After one restart, it failed with `lacks_history` for good.

**Cause.** A state lists scans too, and their summaries show the reader that they are no hazards. The station remembered the summaries that it had deleted only in memory.
After the start it requested them again, until its table was half full. Each retracted period erased that memory too.

**Fix.** The table stores the aliases of its deleted summaries, in the write that deletes them. It keeps those that another station lists and whose payloads it lacks,
so the set is empty on a station with space. It is erased only when a kind becomes distinct or is renumbered.

A deleted summary of a kind that had since become distinct also counted as known, although it leaves no gap. It no longer does (found by reading).

Listing only distinct kinds in states would need no such set, but breaks the runs that keep a state small.

**Test.** `a_station_knows_the_summaries_that_it_has_deleted_until_their_kind_becomes_distinct` in `cairn-core/src/headers/tests/claims.rs`.

## After streams have retired without it (open)

**Symptom.** With pages of 2 streams and 8 starts of a robot, a full station said `lacks_history` for good. The default page has 4,096 streams.

**Cause.** No state lists a retired stream, so a reader lacks history until its last page has been revived. The next page waits for receipts, which a full station never signs.
A refilling station likewise gets the headers of only a few pages ahead of their payloads.

| Option | Why not |
| --- | --- |
| Retire nothing that a running station lacks | Live state would grow with restarts for as long as one station is full. |
| Trust a reader that has counted a state in every cycle, since a stream is live for longer | One outage of a cycle breaks the chain for good, and a clock step can shorten a stream's life. |
| Page through the retired streams for headers, apart from the payloads | Right, and not built: it needs a cursor per pair of stations, and a durable record of what the reader has covered. |

[Satellites keep the claims of other stations](refilling-station-displaces-claim.md), so this stops only robots that reach no other.

**Test.** `full_station_keeps_claiming_after_streams_have_retired_without_it` in `cairn-testbed/tests/simulator/claims.rs` is expected to fail.

# A station declines no header

**Problem.** A full table put a limit per source into its requests. Newer headers arrive first, so an older pending hazard of the flooding source never arrived, and the station claimed
its ground. [The earlier fix](full-station-declines-pending-hazard.md) needed another station that had stored the header, and two summaries' trips. On real processes of 0.4.0, with two stations of 50 MB
behind a satellite that had a hole and 12,000 later headers of its origin, one station passed `check_limits` without the hole (1 run).

**Decision.** A station's requests have no limits by source. It stores every batch and trims as before, and that path already lists the pending headers with their zones before it deletes them.
The same run then ends with a gap, and no node passes the check.

| Step | Why |
| --- | --- |
| Requests name the deleted aliases as known, for one to two retentions | Otherwise each request would fetch the flood again. The set is not stored, so a restart fetches it once more. |
| A deletion no longer makes a station repeat its requests | The first version did, and each repeat resent the batches in flight: 8,138 headers crossed for 5,001 (state machine). Now under 5,500 do. |
| A station no longer drops a batch that exceeds its free space | That was a second way to decline, found by reading. A station only replies to a satellite's request, so it would not have asked again for an eighth of a cycle. |
| It withholds acknowledgements while deletions wait for the disk | Without limits, nothing else keeps a flood from outrunning the deletions. This follows from reading, and has no test of its own. |
| The comparison between stations counts the deleted aliases as known | A deleted summary is neither requested nor a gap, and would hold the claims back. |

| Rejected | Why |
| --- | --- |
| A station keeps every header | A flood would take unbounded space, and a new disk would still need gaps. |
| A gap for each declined period | The station does not know the zones, so one flood would fail every check in the fleet. |

**Cost.** Each header of a flood crosses to each full station once per start. In the run above, the station's index peaked at 6.6 MB, against 5.6 MB. A watch on such a station reports headers that
its next answer removes, as in [this bug](full-table-flips-headers.md). A station still reads the limits that a station of 0.4.0 publishes.

**Limits.** Senders still omit a header for its age, unless a station lists it. A header that a full satellite has deleted reaches no station, and no claim covers it.

**Open.** A list of over 512 KiB is a gap on every station. By calculation, a station of the mission's size reaches that with about 4 million listed headers, if it is full or refills slowly.
It should not publish those that another station has receipted.

**Tests.** The three tests of a full station's offers, repeats and bursts in cairn-core's `headers/tests/pending.rs`.

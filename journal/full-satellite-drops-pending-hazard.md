# A full satellite forgot that it had deleted a hazard's header

Known from reading, and shown by a tester (a model) on real processes of 0.5.0.

**Symptom.** A robot gave a satellite of 4 MB the header of a hole, and 3,000 later ones 80 km away. After the satellite's next station pass, 13 of 30 answers passed the check without the hole.

**Cause.** A deletion added a gap only to the claim that the satellite had. No station had had the header, so the next claim, which replaced it, had none.

**Fix.** A satellite stores a list of the recent headers that it deletes, or sets aside for a retraction. It names them in each request to a station, and adds their gaps to any claim that does not answer that report.
The station lists those that it lacks, so they are gaps on every path until the header or the payload arrives. The satellite forgets an entry two to four cycles after it first told a station, by when the stations' lists have reached each other.
The header of an upload that is older than the retention now goes to the stations too. The satellite used to omit it for its age.

| Rejected | Why |
| --- | --- |
| Keeping the gaps on the satellite alone | Nothing could end them while it stays full, and robots that other satellites serve would pass. |
| Adding the gaps to a station's answer too | The first version did. The random test of claims then found a check that failed for cycles: the station had the payloads, and rightly sent only the headers of the demanded ground. |
| Forgetting an entry at the first station's answer | The next station may not have the first one's list yet. |
| Forgetting an entry after the retention | On a satellite that stays full, merged entries never age, and would grow to cover each robot's whole track. |

A gap in a station's list used to count for every kind. It now names its kinds by the hashes of their names, which no renumbering changes.
Merging a claim's gaps also keeps those of a flood apart from the world-wide gap of obsolete notes, which had made a flood of several kinds fail checks 500 km away.

**Cost.** About 100 bytes per deleted block in each request to a station, and at most 512 KiB. A station of 0.5.0 ignores the report, and takes a listed gap for one of every kind.

**Open.** A robot that deletes another robot's header for lack of space keeps the gap only until its next claim, if no station has had that header. The satellite's list does not carry over:
a robot also deletes what leaves its scope, and fetches a block only in part, so its entries would need zones of their own to end. `known_issue_a_robot_forgets_a_deleted_header_that_no_station_has_had` shows it.

**Tests.** The four tests of a satellite in cairn-core's `headers/tests/losses.rs`, and `nearby_gaps_of_many_kinds_do_not_merge_with_a_gap_of_all_ground` in cairn-model.

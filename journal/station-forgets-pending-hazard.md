# A station forgot a pending hazard, and claimed the whole history without it

Found by the answers tester, a model, by reading and then on real processes.

**Symptom.** A thaw hole's header reached the stations, and its origin broke down before it had uploaded the payload. Nine days later, the answers of the station
and of a robot that had just declared the area omitted the hole, reached back to the year 1, and passed `check_limits`.

**Cause.** A station deleted every header at the end of its retention, because it copies older ones from its archive on demand. That holds only for the
payloads that it has.

**Fix.** Before a station deletes expired blocks, it asks its store which of their payloads it holds, and keeps each block that has another header. The store is
asked because the payloads of retired streams are not in memory. Raising `complete_since` instead would have failed every check of the fleet for good after one breakdown.

**Cost.** One read of the index every 12 hours, and the space of those blocks. A station whose table is full still deletes them, and then [claims no history there](full-station-table-hides-pending-hazard.md).
Headers that a station has already deleted return only with their payloads.

**Tests.** `a_station_keeps_an_expired_header_until_it_holds_the_payload` and `only_the_whole_payloads_among_the_aliases_are_listed_as_held`.

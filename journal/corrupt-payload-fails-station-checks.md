# One corrupt payload fails a station's own checks on all ground (open)

Found by a tester (a model) on real processes. Release 0.5.0 does the same.

**Symptom.** A station finds a scan corrupt while its peer is out of reach. Until the repair, its own check of a valley 450 km away fails with `catching_up`. Its robots' checks pass.

**Cause.** An awaited payload makes the station catch up, as [guaranteed](../docs/guarantees.md#catching-up), and its answers then have no claim.

**Not tried.** An answer could keep its claim if every awaited payload has a header or a gap. The core would have to tell that state from the other reasons to catch up, and queries, watches and
entries would have to agree on it. `catching_up` also tells a reader that the features may be incomplete, which stays true. The present behaviour costs availability, and gives no wrong answer.

**Test.** `tests/cases/corrupt_payload_fails_station_checks.py`, expected to fail.

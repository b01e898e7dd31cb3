# A repeated query stopped a satellite's relaying

**Found** by a tester of the core, a model, on real processes.

**Symptom.** A client repeated one query every 30 s on a full satellite. A station that only this satellite reached had 2 of 12 saved observations after 8 cycles, while the satellite kept 30 copies that every station had.

**Cause.** A listed payload is pinned for two minutes, each query renews the pin, and only custody displaced a pinned payload.

**Fix.** On a satellite, a relayed copy displaces a listed payload as it would any other, but last within its tier. The driver still defers the deletion for 3 s. The 12 observations arrive in 1.0 cycle.

**Cost.** A client of a relaying satellite that fetches over 3 s after its query can get status 404.

**Test.** `only_on_a_satellite_does_a_relayed_copy_displace_a_listed_payload`, in `cairn-core/src/link/tests.rs`.

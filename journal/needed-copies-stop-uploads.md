# A small satellite never took a large upload

**Found** by a tester of [an earlier fix](uploads-evict-small-needed-copies.md), a model, on real processes. No release has it.

**Symptom.** A station that only satellites reach was down, and copies for it filled a satellite with 6 MB for payloads. None of four captures of 2 MB reached a station in ten cycles, on a lasting link and on passes alike. Before that fix, all four took under one cycle.

**Cause.** Uploads left four fifths of the store to needed copies, which never leave while their station is down. Only a link's first offer was exempt. A lasting link has one such offer, and on passes small new captures took it each time.

**Fix.** Uploads leave no share to needed copies. A draft that ended the share two cycles after a refusal was dropped, because the share had also cost last copies.

**Cost.** Rule B of promise 5 is late more often on satellites of a few dozen megabytes.

**Test.** `upload_above_a_fifth_of_a_satellite_displaces_needed_copies_after_a_small_one`, in `cairn-core/src/tests/eviction/relays.rs`.

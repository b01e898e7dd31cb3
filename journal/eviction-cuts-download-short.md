# An eviction cut a download short

**Found** in the manual, which admitted it, by a model that listed the known faults. A test on real processes then showed it: a
put on a full robot ended a download of 16 MiB in mid-stream.

**Cause.** A payload over 8 MiB is read while the client takes it, and its pin lasted only 3 s.

**Fix.** A download renews the delay of the deletion, but not the payload's rank in the cache. When the payload is chosen for
eviction, the download copies its remainder to a temporary file within that delay. Holding the deletion until the download ends
was rejected, because a slow client would then block a capture.

**Test.** `download_keeps_its_bytes_when_a_put_evicts_its_payload` in `crates/cairn/tests/faults/eviction.rs`, which failed before
the fix. The older test beside it demanded the error; it accepts the whole payload too, and still fails on a short or wrong one.

**Cost.** A put that needs the space waits up to 3.2 s. If the copy takes over 2.7 s or `TMPDIR` is full, the download still ends
with an error.

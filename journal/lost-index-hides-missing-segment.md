# A station that loses its index with a segment raises no alert

Found by a developer, a model, by reading ([the related fix](missing-segment-raises-no-alert.md)), and confirmed on real processes. **Open:** no fix has been tried.

**Symptom.** The station fetched its payload again, and its status warned of the rebuilt index, but no alert fired.

**Cause.** The count of missing payloads comes from the rows of the index.

**Test.** tests/cases/lost_index_hides_missing_segment.py is expected to fail.

# A tiered station exceeded its quota by a third

Found by the storage tester, a model, on 0.3.0: `du` was 26.8 MB for a quota of 20 MB, with polygon footprints and 700 bytes of properties.

**Cause.** A local row leaves out a long envelope, and gives that space to the outline's spatial rows. The release of a pack moves the envelope into the row, which then took 3,040 bytes and was charged 2,048.

**Fix.** Packed payloads are charged the size of the index, less a share of the reserve, and between 2,048 and 6,144 bytes each. The same script then gave 18.5 MB. An exact total would need a migration that reads every row.

**Test.** `packed_rows_with_long_envelopes_stay_within_the_quota`.

**Cost.** Up to that bound, the rows of local payloads are charged twice.

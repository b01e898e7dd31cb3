# A retraction hid other summaries from `known`

**Found** in the manual, which admitted it, by a model that listed the known faults. A summary did not count after the retraction of
another id with the same first 16 bits.

**Cause.** A summary had no more of its id, and a retraction names nothing else.

**Fix.** A summary has 64 bits of its id, as a retraction does. The six further bytes are in a field that 0.3.0 skips, so a summary that
0.3.0 has stored or relayed still has 16.

**Test.** `a_retraction_hides_no_summary_that_shares_only_16_bits_of_its_id`, which was expected to fail.

**Cost.** A summary takes about 18 bytes in place of 12, on links and on disks.

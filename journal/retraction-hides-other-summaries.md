# A retraction hides other summaries from `known`

A documented limit, confirmed in a unit test. **Open:** no fix has been tried.

**Symptom.** A summary did not count after the retraction of another id with the same first 16 bits.

**Cause.** A summary has no more of its id, and a retraction names nothing else.

**Test.** `a_retraction_hides_no_summary_that_shares_only_16_bits_of_its_id` is expected to fail.

# A start with a fast clock put `complete_since` weeks ahead

Suspected by the answers and history testers, and shown by a tester of the core; all are models. A station started with its clock 30 days ahead. Days after the correction, robots had no usable claim for undeclared ground.

**Cause.** The station recorded the start of the retention, by its clock, as the time of the headers that it had omitted. An omission never falls.

**Fix.** The store returns the latest capture time among the omitted payloads, and the station records that. The omissions of release 0.3.0 are derived again at the first start.

**Test.** `a_start_with_a_fast_clock_omits_nothing_that_is_captured_later`.

**Cost.** A listing reads the index's table of summaries twice.

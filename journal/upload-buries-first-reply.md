# An upload delayed the first download of a slow pass

**Found** by a developer, a model, in packet traces of passes far below their published rate.

**Symptom.** The first payload in one direction came on time, and that in the other after more than 20 s.

**Cause.** A sender starts at the published rate, and needs 24 KB to measure a lower one. Its first payload thus filled the link's queue, which at 10 kbit/s holds 10 s. The reply to the other direction's first offer waited behind that, or overflowed.

**Fix.** If the handshake took 250 ms longer than the plan explains, the link starts with two packets in flight. After 3 s it starts with one: at 4.8 kbit/s, a second one made the first payload take 19 to 21 s, against 16.4. The window doubles in each round trip without a queue, and ends after 30 s.
It limits what is written to quinn, and is not quinn's own window, which would also hold back ACKs and urgent messages. Other links are unaffected.

**Cost.** A fast link with a long unpublished round trip, or whose handshake met a stalled host, needs several round trips to reach its rate.

**Test.** `upload_does_not_delay_the_first_download_on_a_link_far_below_its_published_rate`, in `cairn-testbed/tests/links/dialing.rs`.

# ACKs fill the download's share of a slowed half-duplex link

**Found** by the fault search, in the simulator: seed 7409233. A download started 61 s after it was ready, at every run seed. The README had said "under combined faults", with an unknown cause.

**Cause,** from a log of the link's messages. Two slowdowns left a half-duplex link 3% of its 500 kbit/s. The download scored below the robot's price, so its direction got the least share, 4.9%, which is computed from the published rate.
At the real rate, each packet of the upload gets an ACK of its own, which by arithmetic takes four fifths of that share. About 20 bytes a second remained: the offer and its grant took 1.3 s, and the payload's frame a minute.
Our first guess, a plan that waits 60 s on a busy link, was wrong.

| Option | Verdict |
| --- | --- |
| Compute the least share from the measured rate | A measurement takes 20 s, and each change of the share discards it. Not tried. |
| An even share for 2 s after every link's first grant | It needs no rate, and passed the gate. But a pass of the half-duplex fleet in `recall_floor` then took 61,200 control bytes, above that test's ceiling. We had not run it. |
| **The same, only once the link is measured as slow, or its uploads are 5 s overdue** | Chosen: 56,500 bytes, on a later commit. The robot's allowance pays for it as for any download. |

**Cost.** It moves at most a second per slow pass from uploads to downloads. With the first version, the gate's `half-duplex` had a recall of 0.812 and a saved share of 0.933, and `field-half-duplex` 0.511 and 0.753; no floor changed.

**Test.** `download_starts_within_20_seconds_on_a_half_duplex_link_at_3_percent_of_its_rate` was expected to fail before, and now passes at 21 run seeds.

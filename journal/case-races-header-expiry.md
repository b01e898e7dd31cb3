# A case raced the expiry of headers

Found in a full run on a fresh clone of 0.5.0. `watch_keeps_expired_correction` ended with "setup failed: expected an expired correction", and then passed 12 of 12 times.

**Cause.** A table deletes expired headers every 12 hours, and counts ages only up to its newest header, so that a fast clock expires nothing. The case skips two days, puts a new header, sleeps for six real seconds, and skips 12 hours.
If that header has not reached the satellite by then, the only sweep that the case allows rightly deletes nothing.

| Run, on real processes of 0.5.0 | Result |
| --- | --- |
| No delay, 30 times | The header arrived within 0.2 real seconds, and the correction expired. |
| The satellite's or the station's first step of the clock is 0.5 s late | It expired. |
| The station's second step is 6 s late, so that it could send the header again; four times | It expired, and did not return. |
| The station is stopped for 6.5 s at the put | **The same failure.** The correction expired at the next sweep, 12 hours later. |

We first suspected the two races of clocks, because the machine had been nearly idle. No run showed a satellite that kept a header which was due. The original run's logs are gone, so its delay is inferred.

**Fix.** The case also waits until the satellite lists the new header, and names that if it times out.

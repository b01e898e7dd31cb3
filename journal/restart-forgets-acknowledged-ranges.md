# A robot that restarted after each pass never finished a large upload

Found by the fault search (seeds 7501266 and 7504090), and traced by a model. All figures are simulated.

**How it showed.** One observation stayed in its robot's custody for good. The robot was killed at the end of every pass, and each pass carried the same ranges.

**Cause.** The acknowledged ranges of a split upload were written with the next transaction, after five minutes, or when the link closed. An idle robot that is switched off as its pass ends reaches none of those.
In 7504090 it forgot its progress, and the payload was longer than a pass. In 7501266 it kept old progress, whose holder had been wiped, and forgot that the rest had completed the upload. So it never got the lease whose lapse repeats the whole.

**Fix.** An acknowledgement that changes the progress of a split upload starts a transaction. That costs at most one transaction per range, and nothing for payloads that go whole.

**Tests.** `progress_of_a_split_upload_survives_a_restart_before_its_link_closes`, and both scenarios are regressions.

# A restarted station forgot which old headers it had left out

Found by the answers tester, a model. A station replicated payloads that were older than the retention, and restarted. A robot then passed `check_limits` with 0 of 10 hazards.

**Cause.** The omission was in memory until the hourly checkpoint. A start copies only live streams again, and with a cycle under an hour the stream retired first.
A copy whose write had failed was lost in the same way.

**Fix.** A stream retires only once a checkpoint on the disk covers all its payloads. A station makes one at least every half cycle. Writing each omission at once was
rejected, because that write can fail too. A station that starts on the state of release 0.3.0 lists its archive once, copies the recent headers that it lacks, and derives its omissions again.

**Tests.** `a_restart_after_a_retirement_forgets_neither_an_omission_nor_a_failed_copy`, `a_station_recovers_the_headers_and_omissions_that_the_previous_release_forgot`,
and `stream_retires_only_after_its_header_checkpoint_is_written`.

**Cost.** A station that cannot write headers retires no stream. The first start after the upgrade makes no claim until the listing is done.

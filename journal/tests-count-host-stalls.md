# Two tests depended on the speed of the host

Found by developers, models, on a busy machine.

| Test | Cause | Fix |
| --- | --- | --- |
| `unacknowledged_data_is_probed_without_back_off` | It counts probes in 3 real seconds. With its process stopped for 3.2 s, it counted 2 of the 8 that it needs. | A timer beside the outage detects a stall of over 500 ms. Such an outage is repeated before its probes are counted, so a stall neither fails nor passes the test. It passes with that stop. |
| `tests/cases/rare_passes_renew_lease.py` | Seven starts and 85 puts had to end within 6.3 real seconds. Its set-up failed once at a load average of over 100; the log is gone, so this cause is inferred. | The clocks stay at zero until the puts have ended. It passed 3 of 3 runs, and still fails on 6688128. |

The limits, the workloads and the schedules are the same. The script's first pass still lasts only 0.8 real seconds.

# A silent or slow archive

Found by the storage tester, a model, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A mount that does not answer hung the start and the stop, and raised no error. | Directories were listed outside the timeout. | Every system call on the location runs on the bucket's threads, in batches of 100 files. |
| A silent server kept local payloads from a link, and took the API's connections. | Each read waited 30 s, also in a known outage. | Reads fail at once while the connection fails, and while 32 of them have waited for 2 s without any success. |
| Four uploads on a link of 3.2 Mbit/s timed out together for ever. | Each had a deadline for 250 kB/s. | After a timeout, one pack is uploaded at a time, with up to 16 times as long for its bytes. |
| A backup from before the replacement of the bucket could not start. | Only the restored index's binding counted. | A claim that the bundle's `archive.json` names is accepted too. |

Longer timeouts alone were not enough. The four packs then shared the link for their upload and for two verifications, and none was done after 200 s.
A plain limit on concurrent reads would refuse downloads from a healthy server.

**Tests.** In `crates/cairn-archive`: `an_outage_names_the_payloads_that_cannot_be_read_also_after_a_restart`,
`timeouts_grow_until_a_pack_passes_a_slow_link_and_return_on_a_fast_one` and `a_backup_from_before_the_replacement_of_the_archive_accepts_the_new_one`. `tests/cases` has the silent mount and the silent server.

**Cost.** On real processes, a start beside a silent mount took 30 s, and a link waited 35 s before the outage was known.

# A station that had not read its archive passed as whole

**Found by** a tester of the fixes for catching up, a model, on real processes.

**How it showed.** One station started on a new disk while its archive was unmounted, and the other was restored from a backup. Both listed 0 of 10 saved observations with status 200.

**Cause.** The state machine did not know that the index had yet to adopt the packs.

**Fix.** `Event::UnindexedPacksChanged` keeps the station catching up, and sets `is_signing_anew` in its summary, which keeps restarted peers waiting. That lasts until the adoption
is complete, or `cairn archive declare-lost`. A pack that fails for 51 s beside readable ones counts as lost, as it does once it is indexed.

**Test.** `archive_outages::station_with_unindexed_packs_...` in cairn-core; `outages.rs` in cairn-archive; `tests/cases/unread_archive_passes_as_whole.py`.

**Cost.** A station whose archive is unreachable at its first start, or after a repair, refuses listings until the archive works. So does each station that starts meanwhile.

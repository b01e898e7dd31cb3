# A stalled transfer made a station free its only copy

**Found by** a tester of the fix for read errors, a model, by reading, and then on real processes.

**How it showed.** One transfer of a payload stalled, and a second completed. Reads of the record failed for a moment, and a third transfer
replaced it. Ten seconds later the station had punched out the payload that it listed.

**Cause.** Transfers of one payload share their space. The stalled one kept that space registered after the record had become unreadable, so the
third was written at the same address. The retry then took the record for a duplicate of itself, and freed it. The stalled transfer could also
put a partial row and the mark of cache on the retained record.

**Fix.** Retaining a record withdraws its shared space: transfers into it are refused, and it is freed only after the last has ended.

**Test.** `read_errors::a_stalled_reception_does_not_cost_the_retained_record_that_it_shares` in cairn-store.

**Cost.** A peer cannot replace such a record until the stalled transfer has timed out.

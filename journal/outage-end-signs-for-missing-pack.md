# The end of an outage signed for a pack that was gone

**Found by** the tester of object storage, a model, on real processes.

**How it showed.** An archive returned without its newest pack, as a replica that lags does. The station signed again, and the origin released observations that one station had.

**Cause.** A readable claim ended the outage for every pack. The probe paused for 30 minutes after the last pack.

**Fix.** The station lists the location before it announces the end. An absent pack stays unreadable until its check, which follows at once. The probe has no pause.

**Test.** `outages::a_pack_that_is_gone_after_an_outage_is_never_announced_as_readable` in cairn-archive.

**Cost.** After an outage, receipts, uploads and checks wait for one listing; reads do not. A small archive gets two requests a second, as a large one does.

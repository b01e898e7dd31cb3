# Abandoned dials jammed a slow link for good

Found by the project's own test `put_displaces_a_download_in_progress`, which hung in 13 of 200 runs under load, and diagnosed by a developer, a model.

**How it showed.** The robot's link of 2 kbit/s never opened. A link of 4.8 kbit/s that is published at 2 Mbit/s stayed closed too, once it had been slower for a while.

**Cause.** An abandoned dial sends no close, so the acceptor went on repeating its answer. Once those answers had filled the link's queue, each later answer missed its dial's timeout, and added more.
A failed dial also counted as evidence of loss, which shortened the next ones and doubled their datagrams.

**Fix.** A new dial from the same address and node ends the acceptor's earlier handshake. Once answers come too late, dials last three times as long and double nothing.

**Failed attempt.** Deriving the longer timeout from the published rate changed nothing: a rate under 2.4 kbit/s counts as unpublished, and the jam needs no published rate.

**Test.** `abandoned_dials_do_not_jam_a_slow_link_for_good` timed out twice without the fix, and took 19 s twice with it. The first test then passed 200 of 200 runs, at a higher load.
At 3.6 and 2.4 kbit/s, with speed 20, the link still stays jammed; that is the known issue of passes under 4.5 kbit/s.

**Cost.** The first version took five failed dials for a jam, which [delayed lossy links](long-dials-delay-lossy-pass.md).

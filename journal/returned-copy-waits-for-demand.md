# An origin that heard late of an outage kept custody for ten minutes

**Found by** a tester of the fixes for object storage, a model, on real processes.

**How it showed.** The outage had ended and the link was open, but the origin took 300 to 600 s to release its copies again.

**Cause.** A station signs again for a retired stream when a demand names it. The robot's demand preceded the news, and the next came only with the next pass.

**Fix.** A copy that returns to custody renews the demand on each link whose last demand lacked its stream.

**Test.** `station_losses::origin_asks_for_receipts_on_the_link_that_has_returned_a_copy_to_custody` in cairn-core.

**Cost.** One more demand in such a pass.

# A full table stores headers that its next write deletes

Found by [the sixth audit](audit.md), and confirmed on the exchange of headers with a store in memory. **Open:** no fix has been built.

**Symptom.** During a flood, a robot with space for 4,000 headers stored 640 that its next write deleted. A watch between the two writes reports them as new, and the next as removed. The audit found such watches equal to a query of the same moment.

**Cause.** The table is trimmed only after a batch is written.

**Designs.** Headers arrive newest first and the oldest are deleted, so the last batches before a trim are always its victims. Both
designs were judged from the code. Delaying watches until a trim ends would stop them during a flood. Declining a source's older
headers before the table is full needs room for the batches in flight: either tables that fit today would lose their history, or
requests near the limit would carry too little to reach a claim.

**Test.** `a_full_table_stores_no_header_that_its_next_write_deletes` is expected to fail.

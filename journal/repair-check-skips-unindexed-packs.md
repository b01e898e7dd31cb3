# `cairn repair --check` skipped the packs that the index lacked

**Found by** a tester, a model, on real processes.

**How it showed.** After a rebuild of the index, the check printed "0 pack(s) are intact" and exited with 0, although every pack was truncated.

**Cause.** It read only indexed packs, and a rebuilt index has none until the next start.

**Fix.** It also lists the location, and verifies each other pack against its name. Until the index is synchronized, it also reports the index of a pack that is gone.

**Test.** `rollbacks::a_check_reads_the_packs_that_a_rebuilt_index_lacks` in cairn-archive.

**Cost.** One listing, and the hashes of all packs in memory. Between a rebuild and the next start, the check also names damage that the station had already repaired from its peers.

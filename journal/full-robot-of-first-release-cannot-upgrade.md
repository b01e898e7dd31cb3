# A full robot of 0.1.0 does not upgrade by itself (open)

**Found by** a developer, a model, [while making migrations atomic](pack-verification.md#migrations).

**How it shows.** With 7,742 unsaved observations on a full 400 MiB, the start needs up to 9.2 MB and has 2.6 MB. It fails, and 0.1.0 still runs.

**Cause.** The migration rewrites the spatial index in one transaction, and unsaved data cannot be evicted.

**Way out.** The new release's `cairn repair --rebuild-index` deletes the old index first. On that robot it took 5% more space, and all observations were intact (one run on real processes).

**Not fixed.** A start does not rebuild by itself. If the new index did not fit, neither release would start, and no bound of its size has been shown. No test shows the bug.

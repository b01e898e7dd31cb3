# After a failed check, the earlier map still said that it was verified

Found by a tester (a model), on real processes of 0.5.0.

**How it showed.** `cairn-map` exited with 1 and wrote nothing. The files of its previous run kept `is_verified: true`, and only `answered_at` showed their age.

**Cause.** Writing nothing was taken for safe.

**Fix.** Any run that makes no map, also because the node does not answer, rewrites those files with `is_verified: false`, or deletes one that it cannot rewrite. It touches only files that say `true`.
Deleting them always was rejected: their hazards are still real, and a robot may need them to retreat.

**Test.** `test_failed_run_leaves_no_earlier_file_verified` in `tests/test_terrain_unknown.py`.

**Cost.** One copy of the GeoTIFF.

**Two more ways to fail.** A second tester (a model) found that an unreadable GeoJSON file and SIGTERM left the files verified. The options are now parsed inside the same guard, and SIGTERM and SIGHUP mark the files in their handler. The test covers both.

# Import succeeded without an unmounted disk, and without known losses

**Found by** a tester of the fix for imports, a model, on real processes.

**How it showed.** `cairn import BUNDLE` exited with 0 and none of ten unsaved observations, in two cases. The configured `data_directory` was
on an unmounted disk and was named `data`, while the bundle's own `data` had been used earlier. Or the robot had run once without its segment
file, under release 0.3.0 or before an index rebuild. Two smaller cases: without an index, an unreadable cached record was skipped silently,
and `cairn get -o -` did not sync a file on standard output.

**Cause.** Any configured path that ended in `data` was taken for the bundle's own directory. And the store forgets a loss once the robot's
control records have it, which the import did not read.

**Fix.** Only the bundle's own `data` is exempt from the report. The import also reports the losses in the robot's control records, and
without an index every record that is not whole. `get` syncs standard output.

**Tests.** `import_fails_without_a_configured_directory_that_is_also_named_data`,
`import_reports_the_losses_that_only_the_robots_status_lists` and `import_reports_a_cached_record_that_it_cannot_verify_without_an_index`
in crates/cairn/tests/storage/import.rs, and `a_failed_sync_of_any_output_fails_the_command` in export.rs.

**Cost.** For a copied bundle that configures its `data` by an absolute path, the import exits with 1; give it the data directory itself.
Without an index, an unfinished download also gives status 1.

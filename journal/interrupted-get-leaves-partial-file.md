# An interrupted `cairn get` left part of a payload under its final name

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** 6 of 6 commands that got a signal left 8 to 10 MB of 60 MB, and the repeat refused to replace the file.

**Cause.** It wrote to the final path, and removed the file only after an error.

**Fix.** It shares the export's function, which renames a synced temporary file.

**Test.** `a_killed_get_leaves_no_file_under_the_name_of_its_output` in `cairn/tests/storage/export.rs`. The test of failed syncs there now injects its fault into the temporary file.

**Cost.** A killed command can leave a hidden temporary file.

# A copied archive gave only some pages of its manifest

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A station received 600 areas over a slow link. Its archive was copied without modification times and imported at another, which got none of those areas. The import exited with 0.

**Cause.** The station archives the manifest as its pages arrive, so ten files had one number. The reader took the one with the latest modification time. A station with a new disk used the same reader.

**Fix.** The reader returns every different file with the highest number, and the import and the start merge them.

**Rejected.** Ordering the files by their names. That changes the format, and leaves existing archives as they are.

**Test.** `a_copied_archive_gives_every_page_of_its_manifest_whichever_file_is_the_latest`.

**Cost.** A start reads all those files, which are about as many as the pages that arrived apart. If one is damaged, an import exits with 1.

# A station that is stopped during the mount loses the packs beneath it

Found by a developer, a model, while fixing [the running case](unmount-during-upload.md). **Open:** no fix has been tried.

**Symptom.** A station packed two payloads into the empty mount point and stopped. After the real archive was mounted, neither could be read. The test models the mount by two renames.

**Cause.** Only a running station has the directory open, and it has freed the local copies.

**Test.** `a_station_that_is_stopped_during_the_mount_keeps_the_payloads_that_it_hides` is expected to fail.

# An import reported an intact payload as unreadable

Found by a developer (a model), when `import_needs_each_later_revocation_and_retraction_and_then_resumes_the_checks` failed once in two runs. No release had it.

**How it showed.** `cairn import` of two stations' disks ended with status 1: "the station lists it, and cannot read its copy".

**Cause.** By reading: if a payload arrives between the station's lookup and its confirmation of the absence, as from the other disk, the station answers 503. The command then sent the payload,
heard that it was already held, and concluded from the earlier 503 that the copy was unreadable.

**Fix.** It reads the copy again before it concludes that.

**Test.** `tests/test_import.py`, in which a proxy fails one lookup.

**Cost.** In an outage of the archive, one more failed read for each packed payload.

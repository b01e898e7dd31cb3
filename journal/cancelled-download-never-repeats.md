# A download that a put had cancelled never returned on that link

**Found** by the core tester, a model, on real processes, from a lead of the links tester.

**Symptom.** On a lasting link, a put took the space of a download in progress. The space returned, and the payload was still absent after three cycles, even when an intent named it.

**Cause.** A link discarded the transfers of a cancelled download for as long as it stayed open, and answered further offers with `Held`.

**Fix.** Three minutes after the latest cancellation, when the sender has used or returned its grants, the link forgets them and lists them in `Unstored`, so that the sender offers them again.

**Cost.** A robot that stays full may start the same download, and lose it to a put, every three minutes. Puts that cancel downloads more often than that postpone the repeat.

**Test.** `download_that_a_put_has_cancelled_is_asked_for_again`, in `cairn-core/src/link/tests.rs`.

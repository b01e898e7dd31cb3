# A read-only directory could not be published

Found by a tester of the fix for [unpublished robots](unpublished-robot-enrols-itself.md), a model, on real processes. That fix caused it.

**How it showed.** With the operator's directory mounted read-only, `fleet publish` of a new robot failed, and sent nothing. Release 0.3.0 publishes it.

**Cause.** The command first signed and stored the marks.

**Fix.** A read-only directory is sent as it is. Its entries stay pending until it is published from a writable copy.

**Test.** `read_only_directory_is_published` in `cairn/tests/operator/admission.rs`.

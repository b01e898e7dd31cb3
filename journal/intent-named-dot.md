# The Rust client sent requests for an intent named `.` to another resource

**Found** by the clients tester, a model. Python could create an intent named `.` or `..`, and the command line could not delete it.
The progress of `.` went to the intent named `progress`.

**Cause.** URLs drop those path segments, also when they are percent-encoded.

**Fix.** The node refuses both names with status 400, and the Rust client with `Error::InvalidName`. Python can still delete an intent that
has such a name.

**Test.** `an_intent_whose_name_a_url_would_drop_is_refused` in `crates/cairn/tests/api/exactness.rs`.

**Cost.** A program that uses one of these names needs another.

# The Rust client sent requests for an intent named `.` to another resource

**Found** by the clients tester, a model. Python could create an intent named `.` or `..`, and the command line could not delete it.
The progress of `.` went to the intent named `progress`.

**Cause.** URLs drop those path segments, also when they are percent-encoded.

**Fix.** The Rust client refuses both names with `Error::InvalidName`.

**Failed attempt.** The node refused them too, with status 400. That broke Python programs, for which these names work.

**Test.** `the_client_refuses_an_intent_name_that_a_url_would_drop_and_the_node_accepts_it` in `crates/cairn/tests/api/exactness.rs`,
and `test_an_intent_name_stays_one_path_segment` in `tests/test_python_client.py`.

**Cost.** The Rust client and the command line cannot address an intent with such a name. Python can delete it.

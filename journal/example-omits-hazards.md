# The examples said "enter", and then listed only some hazards

**Found** by the edges tester, a model. With one damaged payload among five hazards, the Python example printed its verdict and
one hazard, and ended with a traceback. The clients tester, a model, saw that the examples also print `avoid` for a withdrawal.

**Cause.** The verdict came first, and the Python and C++ examples fetched payloads in the loop that lists hazards. None of the
three expected the documented status 404.

**Fix.** All three list the hazards first, without withdrawals, then print the verdict, and treat status 404 as an unread payload.

**Test.** `test_the_example_lists_every_hazard_before_its_verdict` in `tests/test_example.py`, which failed before the fix.

**Cost.** None.

# The dashboard omitted hazards without a word

Found by the dashboard tester, a model, in Chromium against real nodes. A view with 6,069 observations showed 186 of its 215 hazards. A robot with over three intents showed three.

**Cause.** The page asks for 3,000 entries, and never read `truncated`.

**Fix.** A warning above the answer gives, for each kind, how many of its observations the map shows. The list of intents counts those that it omits.

**Test.** In tests/test_dashboard_accuracy.py, and failing on 0.3.0: `test_a_truncated_answer_says_what_the_map_lacks` and `test_intents_beyond_the_listed_ones_are_counted`.

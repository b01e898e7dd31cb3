# `cairn_saved_observations` counted what only one station held

Found by the second core tester, a model, on real processes. After one of two stations was revoked, ten observations of a retired stream were `in_transit`, and the metrics had 10 saved and 0 unsaved.

**Cause.** Retired streams have no receipts, and all their observations counted as saved.

**Fix.** They count as unsaved while no other station is known to hold the retired streams, which is the test that an observation's state uses.

**Test.** `retired_observations_count_as_unsaved_once_the_other_holders_are_revoked` in cairn-core

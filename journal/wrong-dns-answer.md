# A router's DNS answer between passes delayed the next pass

**How it showed.** An offline router answered every name with its own address. On real processes of 0.4.0, the first payload of the next pass took 53 s, against 0.5 s when lookups failed instead.

**Cause.** Any answer replaced the working address, and lasted 60 s whatever the dials showed.

**Options.** Looking up again after a failed dial does nothing if the name server stays wrong or silent during the pass. Keeping the address of the last link does nothing before the first link. So the fix has both: that address stays in use, also across restarts (`linked-addresses.json`), until another one gives a link, and a failed dial makes a lookup due.

**Tests.** `tests/cases/wrong_dns_answer_replaces_address.py` has one phase for each half. Its first version passed on 0.4.0, because the station listened on all interfaces, and so also at the wrong address.

**Cost.** While the two addresses differ, dials alternate between them, and each wrong one takes 6.7 s. In the test, the payload arrives after 13.3 s without an earlier link, and after 6.7 s with one. A peer that fails dials is looked up at most every 2 s. One synced write when the linked address changes.

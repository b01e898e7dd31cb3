# A rebuilding station denied that it held a payload

**Problem.** The manual promises status 503 for an id that a station cannot find while it rebuilds its index. The [audit](audit.md), on real processes with lost indexes, got 404 for 75 payloads that the station held.
Headers, explanations and STAC items looked the id up through one function, which tested for the rebuild. Downloads read the store directly.

**Fix.** The function that builds the error now makes the test, so that no handler can say "not held" without it.

**Test.** The first version fetched the station's earlier payloads, and passed without the fix: in that small fleet, the satellite had probably brought them all again. `check_rebuild` now asks for an id that no node holds, which got 404 before.

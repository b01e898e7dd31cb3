# A payload that arrived during a request got 503

**Found by** a tester (a model), on real processes. No release had it.

**How it showed.** A client that polled a healthy station for payloads got 96 answers of 503 in 640 arrivals.

**Cause.** [The confirmation of an absence](unchecked-pack-gets-404.md) reads the index again, and a row that had just appeared counted as a doubt.

**Fix.** If the absence is not certain, the request repeats its lookup, and gets 503 only if that finds nothing.

**Test.** `tests/cases/arriving_payload_gets_503.py`.

**Cost.** One more lookup before a 503.

# A restarted station stays catching up while two archives refuse one payload (open)

**Found by** a developer, a model, by reading. A tester of the fix for [two outages](two-outages-prolong-catching-up.md), a model, showed it on real processes.

**How it shows.** Two stations may not read their packs of one payload, and one restarts. It lists its archive's packs and holds every observation, but refuses listings. Release 0.3.0 lists them.

**Cause.** A start waits until it has receipted what a peer holds and cannot sign, and it cannot sign what it cannot read.

**Fix.** None has been tried. The peer's summary would have to name those payloads, so that the station can compare them with its index. Without the wait, a restored station lists its backup as whole.

**Test.** `tests/cases/two_refused_packs_prolong_catching_up.py` is expected to fail.

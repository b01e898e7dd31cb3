# A correction of a kind that the manifest lacked left no mark

**Found** by a tester of the core, a model. The origin and both stations marked a withdrawn hazard. A robot that had declared the area
listed it as current, under a fresh claim, for good.

**Cause.** A table lists headers, and a batch encodes them, by the index of their kind. A header without one was left out.

**Fix.** A table lists such a correction under the first kind, and moves it once a manifest has its own. A batch carries it as an envelope,
in a field that 0.3.0 skips, and leaves it out of the count that 0.3.0 checks. Refusing the put was rejected: it would lose the
correction of a robot with an old manifest, and leave those that are archived.

**Test.** `a_correction_of_an_unknown_kind_travels_and_gets_its_kind_from_a_later_manifest` in the store's tests, and
`tests/cases/correction_of_unknown_kind_leaves_no_mark.py`.

**Cost.** The first write of headers after a start or a new kind reads the rows of all corrections. A satellite that runs 0.3.0 does not pass such a correction on.

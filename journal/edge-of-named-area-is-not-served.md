# An intent for a named area left out the hazards at its edge

**Found** by a tester of the fix for ground without a cell centre, a model. An intent for a named strip of 22 m by 2.2 km, which has
two cell centres, brought 4 of 24 payloads in five idle cycles, and `estimated_recall` stayed at 0.18. An intent for a box around it
brought all.

**Cause.** An intent for a named area had exactly the cells whose centres lie in it. An observation at the edge of any area can
match its query and cover none of those. Its header arrived, and its payload never did.

**Fix.** A robot requests the distinct payloads and patches of a declared or occupied named area with the margin that a query
searches. An intent for a named area whose margin has over three times its own cells is treated like one for a geometry.

[A later fix](summary-without-footprint.md) gave every intent that margin, for the wide scans at the edge.

**Test.** `an_intent_for_a_named_area_brings_the_hazards_at_its_edge` in `crates/cairn/tests/faults/answers.rs`.

**Cost.** A robot also downloads hazards and patches that lie up to about 200 m outside the area, with the low gain of a redundant
payload. The effect on recall was not measured.

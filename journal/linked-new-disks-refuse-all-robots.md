# Stations with new disks that link to each other refuse later robots (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** Both stations had a new disk and the bundle of their enrolment, and linked before a robot's pass. They saved nothing in 5 cycles, and listed an empty archive with status 200, in 2 of 2 runs. `cairn fleet publish` ended it.

**Cause, from the code.** Only a node without links takes an unlisted robot's pages, and `is_isolated` also counts a link to a peer that is as far behind.

**Fix.** None has been tried. None is known that does not admit unpublished robots again.

**Test.** None yet.

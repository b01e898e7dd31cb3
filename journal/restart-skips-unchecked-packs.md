# A restart ends the wait for newer packs (open)

Found by a tester of the fixes, a model, on real processes. It passes without its trigger.

**How it showed.** Both stations were rolled back without `cairn repair`, and the one with an archive restarted before it had read its newer packs. Both listed 0 of 10 saved observations with status 200, in 2 of 2 runs. One failed listing or read did the same.

**Cause, from the code.** `Lister::first_numbers` covers only the packs that this run has registered, and is set after a failed listing too.

**Fix.** None has been tried. The station could wait for every pack that has never had a check, and for a complete listing.

**Test.** None yet.

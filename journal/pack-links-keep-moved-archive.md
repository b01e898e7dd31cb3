# Links in the bundle kept the space of a moved archive

**Found by** a tester of the fix for [hidden packs](mount-hides-packs-of-stopped-station.md), a model, on real processes.

**How it showed.** After the documented move of an archive off the bundle's disk, deleting the old directory freed nothing until another restart.

**Cause.** A copy of an archive has the same claim, and a link of the present claim stayed while its file had any other name.

**Fix.** A start keeps a link only if it is the same file as the pack in the present location.

**Test.** `hidden_packs::a_start_keeps_only_the_links_to_the_packs_of_its_location` in cairn-archive.

**Cost.** A second `stat` for each link at a start.

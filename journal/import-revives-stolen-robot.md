# An import put a revoked thief's withdrawals back in force

Found by a tester (a model) on real processes of 0.5.0.

**How it showed.** A robot was stolen and revoked after the trusted backup. The successor imported the stations' directories with status 0 and no warning, and a check passed without the hazard that the thief had withdrawn.

**Cause.** The import compared only an archive's manifest, listed at most five changes, and went on.

**Fix.** Before any observation, it reads every source's manifest: an archive's, and a directory's from the index and the bundle's files. A station of the same fleet takes a later one. If the station still lacks a revocation, a retraction, a confirmation or an undo of one, the import lists them all and stops. `--discard` declines them.

| Option | Why not |
| --- | --- |
| Apply them | The holder of the leaked root key may have signed them. |
| Import, and exit with 1 | The withdrawals would be in force meanwhile, and the operator would hear of it after weeks. |
| Skip the observations concerned | A thief's retraction of everything would then keep saved data out. |

**Test.** `import_needs_each_later_revocation_and_retraction_and_then_resumes_the_checks` in `cairn/tests/operator/succession.rs`.

**Cost.** An archive that cannot be opened now stops the import before the other sources. A directory with neither an index nor a bundle has no manifest to compare; the import warns of that, and does not end a succession.

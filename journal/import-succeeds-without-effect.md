# An import into a revoked station, or of data beside packs, fell short

Two leads of a tester (a model), reproduced on 0.5.0.

**How it showed.** A revoked station took an import with status 0, although no peer accepts anything from it, so the operator could wipe the only useful copy. Of a directory with both `data/` and `packs/`, only the first was read, and the command asked for the archive that it had been given.

**Cause.** Only the node's role was checked. A source was either a data directory or an archive.

**Fix.** A station that knows of its revocation answers 409. The command also checks that first, because it sends nothing that the station already holds. A directory can be both kinds of source.
A station that has not yet heard of its revocation cannot refuse.

**Test.** `revoked_station_refuses_an_import` in `cairn/tests/operator/imports.rs`, and `import_reads_both_the_data_and_the_packs_of_one_directory` in `cairn/tests/storage/import.rs`.

**Cost.** None.

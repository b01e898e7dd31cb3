# Without an index, an import did not ask for a station's archive

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** The import of a tiered station's bundle whose index was lost exited with 0, with 0 of 5 observations. They were in packs, in a directory of that bundle.

**Cause.** Only the index's rows showed that payloads were in packs. The total in `generation` covers only local records.

**Fix.** If a bundle has `[archive]`, and its index is lost, outdated or has not yet adopted the packs, the import fails unless an archive is among its sources.

**Test.** `import_asks_for_the_archive_of_a_station_whose_index_is_lost`.

**Later.** That fix read only the given path's `node.toml`, so the import of the data directory itself still exited with 0, with 0 of 10 observations. Any archive among the sources also silenced it.
The import now reads the directory's own `archive.json`, and accepts only the archive with that claim.

# A kill during an upload left its staging file

**How it showed.** Three kills of a station left three files `HASH.pack#N`, with 33 to 37 MB, in its directory archive. Nothing removed or reported them.

**Cause.** `object_store` writes to such a file, links it to the object's name, and removes it only if the process survives.

**Fix.** Once per start, the scrub's thread removes those below `packs/` that were last written before the start, after it has confirmed that the location is this station's. Removing them in the listing was rejected, because `import` lists archives that it must not change.

**Cost.** One pass over the names in 256 directories. If a file server's clock is behind, the file of a running upload can be removed, which fails that attempt. The staging files of objects outside `packs/` are small, and stay.

**Test.** `tests/cases/kill_leaves_staging_file.py`.

"""The command `cairn-ingest`, which stores sensor files as observations. It needs the extra `terrain`.

`command` runs the loop, `files` finds finished files, `formats` picks the module that reads one as a `piece.Content`,
and `uploader` puts whatever `ledger` lacks of it. docs/ingest.md is the manual.
"""

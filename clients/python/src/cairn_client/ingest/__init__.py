"""The command `cairn-ingest`, which stores sensor files as observations. It needs the extra `terrain`.

`command` runs the passes of `ingester` under a `supervisor`. `discovery` lists the files, and `files` tells whether one
is finished. `formats` picks the module that reads it as a `piece.Content`, with the values that `sidecar` decides.
`reconciliation` then has `uploader` put what `ledger` lacks of it, and supersede what `corrections` finds outdated.
docs/ingest.md is the manual.
"""

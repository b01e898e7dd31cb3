# Copying the bundle again changed a store's nonce and broke its lock

Found by the reports tester and the two storage testers, all models, on 0.3.0.

- After `fleet init-disk` and a second `cp -rT BUNDLE`, the next rebuild quarantined all 50 unsaved puts, and a power loss freed 8 of 10.
- After rsync had replaced `store.json`, a second node or `cairn repair` opened the running store, and destroyed puts that then got 201.
- A node accepted the directory of another fleet's node of the same name, and counted that fleet's receipts.

**Cause.** The nonce and the lock were on `store.json`, which every bundle ships, and that file named no fleet.

**Fix.** The first start writes `owner.json` with the node, fleet and nonce, and later ones restore `store.json` from it. For a directory without that file, the signatures of the stored
manifest tell the fleet. The lock also covers the directory itself, and `generation`, because NFS does not share a directory's lock between hosts. NFS was not tested.

Directories of 0.3.0 may already mix nonces, so a scan also accepts a record with any nonce if its signature verifies. We considered trusting a nonce by its record's position in a gap,
but a payload that starts with zeros can imitate that. A payload can still contain a record that the fleet has signed; adopting it stores a true observation.

**Tests.** `cairn-store/tests/store/ownership.rs`.

**Cost.** One small file. A directory in which 0.3.0 has already stored two fleets' manifests is accepted by either.

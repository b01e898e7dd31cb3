# The undo of a revocation never reached a robot whose only peer was revoked

Found by the links tester, a model, and repeated on real processes by a tester of the fix for [refused peers](refused-peer-has-later-manifest.md), also a model.

**How it showed.** After `fleet revoke --force` and `--undo` of a robot's only peer, a put stayed unsaved. If every station knew itself revoked, none accepted the undo.

**Cause.** A node dropped the address of a revoked peer and ignored its beacons, so no handshake led to a request for its pages. `fleet publish` refused a revoked station, even with the manifest that readmits it.

**Fix.** A node keeps sending beacons to revoked satellites, stations and planned peers. When one is heard and a request is due, it dials, requests the page of members, and closes the connection.
`fleet publish` accepts a revoked station if the directory readmits it. `plan publish` sends no manifest, so it still refuses.

**Test.** `robot_hears_from_its_only_peer_that_the_revocation_of_that_peer_is_undone` in `cairn/tests/operator/restarts.rs`. It fails without either part of the fix.

**Cost.** A revoked peer gets the beacons of a peer that is down. One that answers also gets a handshake and a request at most every 20 s, and so learns the addresses of the nodes that reach it. A robot of 0.3.0 still stays cut off.

# Two nodes with one index replaced each other's link

**Found by** a reviewer of admission, a model, who saw the links. The tester of the operator's tools, a model, showed the effect on real processes.

**How it showed.** Two copies of the operator's directory had given one index to two robots, and neither was marked as published. With both in range of one station, that opened 88 links in about 45 s, and the listed robot uploaded nothing.

**Cause.** A certified key that the manifest lacks opens links, because it may be from a later manifest, and a new connection replaces the open link of its index.

**Fix.** Such a key is refused while the listed one has a link. As after other refusals, the node asks that peer for newer pages, so a replaced key still takes effect.

**Test.** `node_whose_key_the_manifest_lacks_does_not_replace_the_link_of_its_index`.

**Cost.** After `replace-key`, a peer that had missed the manifest and still had the old link got a put after 1.1 s, against 0.3 s.

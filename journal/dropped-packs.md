# Intact packed copies that were never used again

Found by the storage, storage2 and operator testers, all models, on real processes.

## How it showed

Saved payloads were 404 although the archive held them intact:

- One of two servers behind a load balancer showed an empty bucket for 20 s, and all 20 packs were dropped.
- One `packs/HH` gave EIO during a rebuild, and its packs were left out.
- A backup held a part of a payload, and the whole one in a pack was ignored.
- A local copy went bad, and its packed copy was discarded with it.
- A restored pack, or the replacement of a damaged one, was ignored because the index had seen that pack or that alias before.

## Cause

A pack's records entered the index once, at its upload or adoption. Each decision to drop or skip one was therefore final, and several of those
decisions rested on an error.

## Fix

Every check of a pack compares its records with the index, in the transaction that records the check, and indexes what the store lacks. Removing a row makes
the other packs with that payload due. A third thread lists the archive, and registers each pack that the index lacks, or that was damaged and has its hash again.
A listing that leaves something out is an error. A pack counts as missing only after eight requests without it, between eight that confirm the location.

| Option | Result |
| --- | --- |
| Point a damaged local row to its packed copy at once | Needs the envelope, which for long ones is in the damaged record. |
| Restart the node after each adoption, as a rebuild does | A restart for each bad sector. The store reports a recovered payload as a stored one instead. |
| Keep the row of a missing pack, and retry it | A lost bucket of 9 million packs would be probed for ever. |
| Adopt every listed pack that the index lacks | An altered pack would be adopted and dropped at each listing, hence the table `damaged_packs`. |
| Call a pack missing only after 30 s | Delays every real loss, and is still wrong after 31 s. Making the decision reversible covers both. |

## Tests

`crates/cairn-archive/tests/archive/recovery.rs`: the tests of a pack that is intact again, a damaged local copy, a partial payload, a payload in two packs,
an empty server, and a listing that leaves out a directory.

## Cost

A check decodes the pack's index, and reads its rows with one range query. A missing pack takes 16 small requests in place of 4. Listings take at most a twentieth of
one thread's time. None of this was timed.

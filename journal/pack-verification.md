# When a pack may be trusted

## Problem

Release 0.2.0 trusted a pack in three places without reading it. It freed local copies after checking only the pack's length, receipted
adopted packs from their indexes, and scrubbed 100 GB a day against 1.6 TB of ingest. Its steps also ran in one sequence that ended at
the first error, so one denied object stopped uploads, adoption and the scrub. A missing claim was an outage for ever, and expiry rules
delete the claim first, because it is the oldest object.

## Receipts after a rebuild

| Option | Result |
| --- | --- |
| Read every pack before indexing it | A year's 584 TB takes a week at 1 GB/s. The station would be down, or its peers would send everything again. |
| Receipt unread packs where two other stations have receipts | The receipt still keeps an observation saved once one of those is lost. |
| **Index at once, and receipt each pack once it is read** | Chosen. Queries and downloads work meanwhile. |

A receipt that survived the rebuild stays, because it was true when it was signed. The unread aliases have a table of their own:
deriving them from the packs' rows would cost a scan of the whole index at each start.

Two other members of this kind turned up. A payload that a peer sent during a late adoption was discarded as a duplicate, and then
receipted; the adoption's notice now precedes the callback of any later write. A disk from a backup has forgotten known damage, so an
altered pack leaves a marker in the archive, which each start lists.

## One schedule

Adoption, failed reads, retries and an operator's request all set a pack's `due_at`, and the scrub takes the rest by `verified_at`.
We rejected a cursor at the rate `size / period`: in a growing archive it needs up to twice that rate to keep the period, and it does
not catch up after a shutdown. A time in the future counts as due, so a wrong clock can only cause more reading.

## Loss or outage

A status 404 was already a loss only between two reads of the claim. Now any listed pack can stand in for the claim, since no other station has
an object of that name. An unreadable pack also needs another *whole pack* to be readable: a broken MTU or a cache can pass the small claim
while every pack fails. The 31 s of retries are a choice, not a measurement. A false loss costs a transfer and deletes nothing, and a false outage
leaves a receipt without bytes.

## Mount order

An empty mount point looks like a new archive. A command to initialise archives would remove the ambiguity, but breaks the documented first start.
Marking the directory in `init-disk` fails for a new station that sets `[archive]` first. So the archive's name is copied into the bundle, which
outlasts a disk. With a read-only or restored bundle the station still claims the mount point. It then changes to the real archive by itself
if all its payloads are local, or if that archive has more packs than its index. An unconditional change would be dangerous: the
next unmount would show the stray claim, and void every receipt. We first required `declare-lost` for any station with a pack. Ordering the two
claims by age would rest on a clock, and a list of abandoned claims is lost with the disk; the count of packs needs no state, and only ever grows.

That change hides the stray packs under the mount. Refusing it would hide them too, while their receipts still counted. The station voids those receipts and deletes
nothing, and its log now says how to import the packs if no peer has their payloads.

A location whose claim and indexed packs are all gone was an outage too, as after restoring a disk that is older than an expiry rule. If it
has any other pack it is no empty mount point, so that is now a loss. A location without any pack still looks exactly like an unmounted one.

## Migrations

The format number in `store.json` was written before the migrations, each of which was a transaction of its own. They are now one transaction, whose
pages are flushed to the log before the free space is checked. We first meant to write the number after the commit, but release 0.1.0 ignores the schema's version,
and would have opened a migrated index. Release 0.2.0 checks it, so the format stays at 2.

A robot of 0.2.0 that has filled 400 MiB with 7,723 unsaved observations upgrades within its reserve. One of 0.1.0 has 2.6 MB free, too little to reorder
its spatial index, and stays on its release.

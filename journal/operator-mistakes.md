# Operators' mistakes

## An old backup

**Problem.** A page of the manifest replaces any lower version, and versions follow the clock. One change signed from a
backup therefore replaced the page of members with one that lacked a revocation. Publishing the right directory then did
nothing, because its versions were lower, and printed "Published".

There are three ways in, and a check at the station's API closes only the first: a publication; a publication at a
station that has not yet heard the later change; and the bundle of a node enrolled from the backup, which spreads its
pages over its first link.

| Option | Why not |
| --- | --- |
| A hash chain of manifests, checked at the API | Closes only the first way. Changes of the first release have no chain. It says that two copies differ, not how to merge them. |
| The core refuses a page that does not descend | The fleet splits by which page came first, and each pass offers the refused page again. Old nodes accept it anyway. |
| One record per revocation or retraction, never replaced | Converges without the operator, but every pass announces every such record for ever, and it does not protect enrolments or addresses. Added for revocations only: see below. |
| **Mergeable content** | Chosen. |

Nothing is ever removed from members, keys, kinds or retractions, and each value that can change carries the number of
its last change. Any two manifests then have a merge, and one function serves three purposes: a station refuses what
the merge would change, `fleet pull` applies it to the directory, and a node applies it to pages that it has seen
superseded. It costs no control bytes until a value changes, and then 6 bytes. Undoing a revocation, a key replacement
or a retraction is one more numbered value, which is why those commands now have `--undo`. An undone retraction is
encoded as an empty period, which the first release reads correctly.

Merging alone leaves a gap: a node that never saw the later page follows the backup until the operator pulls and
publishes, and would admit a revoked robot meanwhile. So a revocation is also signed as its own record, keyed by the node
index, which only another change of that revocation replaces. That is one announced record per node ever revoked. A ring
of 32 records for all recent changes was considered: it is bounded, but a backup's few changes overwrite the slot that
matters about one time in ten. Retractions and enrolments keep the gap, and the nodes that saw both pages warn of it.

Two nodes with one index cannot both stay. The one in force wins, and the other's key becomes a replaced key of the
winner. Its signatures then verify under the winner's name. Rejecting them would be cleaner, but a station may already
have receipted what it signed, and could then never replicate it.

**Wrong guesses.**
- The first pull merged the station's pages one by one. A station that holds both versions then made the backup's node
  win, because its page came first. The pull now merges the station's merged manifest.
- Equal change numbers looked impossible. A random test of two directories (seed 35 of the first 40) found nodes that
  disagreed on an address: while the counter is ahead of the clock, both copies count the same numbers. Ties now go to
  the greater value, and 1,500 seeds pass.

Plans are replaced as a whole, so they name their ancestors' hashes instead. Numbers would not do, for the reason above.

## Fields of a later release

Preserving unknown fields through an edit needs a dynamic protobuf library, and would still sign values that the tool
cannot check. The tool instead refuses when a page does not re-encode to its own length. The first release has no such
check, but it does refuse a record file of another version. The directory's `plan.records` is the one record file that
no bundle shares, so it now has version 2.

## Plans

A plan is refused on plausibility, not on load: a plan may be overloaded on purpose. A rule against any large change of
a rate would also refuse the plan that repairs a mistyped one, so only a fall by a factor of 1,000 is refused.

Keeping every old contact after the new file's end was the first idea for queued plans. It would keep the tail of a bad
plan after a shorter correction. The plan now records where each file starts.

The expiry that a node reports was the end of its last contact. A plan in 2072 hid the end of this week's, and so did a
station's permanent link to another station.

## Refused links

In QUIC the dialer finishes its handshake before the other side has seen its certificate, so a revoked robot opened a
link at every dial. Waiting for a confirmation would add half a round trip to every pass. The link instead starts at
once, and counts as a contact from the peer's first message, which every release sends on opening.

## A mistyped address

A robot that only dials, and has a wrong address for its only satellite, can never hear the correction. The manifest
keeps two previous addresses. Dialing them in turn would start a share of all passes one dial late after every genuine
change, so they get a beacon instead, and a dial only if the peer answers from there.

## A rate that is forced through

A floor in the transport was not enough. With 2 bit/s in the plan, links opened and the next plan arrived, but nothing
was saved within a minute, because the core sized each link's budget from the same number. The budget now treats a rate
below 2,400 bit/s, or a loss above 0.9, as unpublished, and its measurement then follows a link that really is slow.

# Bounded incarnation records, and receipts that a rollback voids

## Problem

In 75d6e7e a station's record listed every incarnation that it had ever had.

- Each corrupt payload revoked all incarnations, added 8 bytes, and published the whole record again: quadratic bytes. At
  1 MiB, about 130,000 payloads, the publication failed without a word, and the station's receipts never counted again.
- A start added an incarnation and kept the old ones valid. After a rollback, an origin that had heard the start still
  counted a receipt that the disk no longer backed, and deleted its copy.

Nodes of 75d6e7e stay in the fleet, and read only the lists `valid` and `revoked`.

## Voiding what a rollback undid

| Option | Result |
| --- | --- |
| Revoke everything at every start. | Needs no new field. Every clean restart would return the robots' released data to custody for a cycle or two, and a robot whose disk is full of it would refuse captures. |
| State the highest receipt *version* on the disk. | Versions are clock times per stream. One receipt signed under a clock a year ahead would lift the bound above everything that follows. |
| Chosen: number the signing rounds of an incarnation, and state the last round on the disk. | No clock is involved. |

Receipts used to reach the disk up to five minutes after their publication. With a bound, every crash would then have
voided the last rounds, and with them the whole stream, because a cumulative receipt replaces its predecessor. A round is
now committed before it is published. That costs one sync per round.

A void receipt with a higher version hides the valid one below it. So a robot hands back the void receipts of the streams
that it has in custody, and the station signs above them. Robots no longer hand back *all* receipts after a restart, which
had cost 230 KB a pass after 5,000 restarts; they still do so for a station of 75d6e7e.

`held_at_start`, a copy of the whole inventory, is gone. It existed so that recovered payloads would not hide a rollback;
a round above the bound now shows that by itself. Receipts of 75d6e7e all have round 0, so a rollback to a backup from
before the upgrade is still found only by comparing contents.

## Losses

The first design only batched: revoke at the first loss, ignore further losses until the next round, and pause before that
round. It bounds the record, but a scrub that finds one bad payload a minute would leave the station's receipts void most
of the time, and each flipped bit would return the cache of many robots to custody.

The record therefore *names* up to 1 KB of lost aliases, about 400 scattered ones. Earlier receipts keep counting for
everything else, and for those aliases again once they are repaired. Beyond 1 KB every earlier incarnation is revoked for
good, and further losses cost nothing until the next round. The pause before that round doubles from 1 s to an eighth of a
cycle. For nodes of 75d6e7e, any loss still moves `valid` to `revoked`, and the station signs its live streams again.

Each list keeps 64 incarnations. One that signed nothing is not kept, so a loop of crashes displaces none. Dropping an
incarnation voids its receipts, which is safe: a robot that still relies on one asks for the stream, and gets a new one.

The same kind of fault was in the receipt itself: a stream with over 500,000 gaps exceeded 1 MiB. An origin now starts a new
stream after 2^20 captures, which always fits, and a longer stream of 75d6e7e is receipted from its end.

## The last copy, in a cache

A robot has no receipts for the observations of others, so it cannot see that its copy has become the last. In 75d6e7e it
asked for receipts after any station's restart, waited three cycles, and uploaded in spare air time; meanwhile it could
evict the copy.

| Option | Result |
| --- | --- |
| Evict such copies last. | A full robot's own captures still push them out. |
| Custody for the whole cache after any loss. | One wiped station of twelve would make 400 full robots refuse captures, although nothing was at risk. |
| Chosen: custody once every station that can have held the copy has reported a loss. | A saved observation is at two stations, so that takes two losses. While some station has lost nothing, only observations younger than 8 cycles can be gone. Satellites follow the same rule. |

One loss still makes a robot ask for receipts and upload what stays unreceipted. A clean restart no longer does.

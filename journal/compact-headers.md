# Compact headers

## The problem

At 051559b a header took 179 bytes on a link: 4 MB per station pass, and most of a robot pass's 305 KB of control traffic. The payload hash (32 bytes) cannot
go, because a pending observation keeps its id.

## Signatures

Simulated `trickle` with 60 robots and station uplinks scaled by 0.15, seed 1. The simulator measures each row with the real encoder. Scans' summaries are left out.

| Encoding | Bytes per header, station to satellite | Satellite to robot | Entry recall |
| --- | --- | --- | --- |
| Whole envelopes | 179 | 179 | 0.912 |
| Delta-coded rows, a signature each | 115 | 116 | 0.9115 |
| **Delta-coded rows, a signature per group** | 71 | 72 | 0.9135 |

| Shape of a signed block | Verdict, by arithmetic |
| --- | --- |
| A hash tree over ids | Each header left out costs up to 32 bytes of proof, against 48 for sending it |
| One indivisible group per zone | A robot that enters a zone would get 8 days of notes with its 8 days of holes, 2.5 times the bytes |
| One group per zone and kind | Twice the signatures |
| **One signature over a hash per zone and kind** | A relay selects by zone and kind anyway. Proofs add about 1 byte per header. |

A fifth of the headers travel with a signature of their own, because they are captured during a pass and leave at once. Holding them for two minutes would save about 12%.
We kept the latency at first: [control-bytes](control-bytes.md) has the present rule, and the present scope.

A node of 0.2.0 cannot verify a group, and a relay cannot make the missing signatures. Letting satellites that have met such a node fetch everything again with signatures would
avoid an operator's step, but adds a second state to every header. So groups wait for header format 3 in the manifest. Five mixed fleets of six real processes each
delivered all 200 hazards.

## Scope

We expected the lists of held aliases to be most of the 118 KB that a robot sent. They are about 1 KB now; the bulk is other robots' headers, which it relays.
`field` with 60 robots, seed 1, in KB per robot pass:

| Radius; predicted areas; relayed | Up | Down | Header recall |
| --- | --- | --- | --- |
| 40 km; 48; 0.8% of the pass | 46 | 78 | 0.9736 |
| 10 km; 16; 0.8% | 34 | 43 | 0.9729 |
| 10 km; 8; 0.8% | 32 | 42 | 0.9728 |
| 5 km; 4; 0.8% | 30 | 39 | 0.9728 |
| **10 km; 8; 8 KB** | 16 | 42 | 0.9726 |

Robots gather in popular valleys, so a still smaller scope saves little. In `outage`, the smaller scope cost 0.008 of header recall and the smaller relay 0.014 more: robots are then the only
path between satellites. So a robot returns to the first row when it has no recent claim, or when satellites are too small to keep half of `max_age_s`.

## Memory and restarts

The index has one entry per block of 64 aliases, with a mask per kind and per zone, and the store keeps the same entry as a row. A start reads those 190,000 rows, not six million headers.
Known aliases are runs that are updated in place, so a request no longer visits every block. A real satellite with eight days of 400 robots' headers
(`examples/fill_headers.rs`) starts in 0.3 s, or 0.85 s with a cold page cache, and takes 80 MB.

Headers still took 12% of the processor samples in 20 s of full-size `reference`, because summaries double the entries. A fifth of that was the search for a block, which now starts with a guess.

## Twelve hours on real processes

`small` with `--hours 12`, seed 61, code of fd10cce: 40 robots, 60 satellites and 12 stations on one host, traced, at speed 12 and payload scale 0.017. The nodes took
2.3 cores and 25 GB. The independent scorer found no violation in either run, both kept all five promises, and no node logged a warning.

| | Real | Simulated |
| --- | --- | --- |
| Header recall; the schedule's ceiling is 0.870 | 0.849 | 0.851 |
| Entry recall | 0.840 | 0.844 |
| Tail recall; hazard recall | 0.29; 0.865 | 0.36; 0.892 |
| Saved share | 0.959 | 0.967 |
| Announced entries with a `complete_through` under two cycles old | All | All |
| Header delay after the schedule's earliest, p50 and p99 | 13 and 2,652 s | 0 and 2,562 s |
| Latest first payload | 11.4 s | 6.0 s |

It is one run, with 28 scored entries.

## What failed

| Symptom | Cause | Fix |
| --- | --- | --- |
| A false claim in the service's random test | A robot skipped old notes in a zone of which their block had nothing else, and so did not ask again on declaring it | Aliases are skipped only beside a member of the same zone |
| A trim of a real satellite's full table grew its directory by 1.2 GB, and blocked its store | One transaction | 64 blocks per write |
| Headers took 42% of the CPU in `small-satellites` | A full satellite deleted the history that a station had sent, and requested it again | Its limit per source covers history too |

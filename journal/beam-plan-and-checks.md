# Stating a beam, emulating it, and checking a run under it

## Problem

A plan gave each robot its own downlink. An operator whose satellite has one carrier could only publish equal shares of it as the
contacts' rates, which costs `field` a third to a half of its recall. Neither the link emulator nor the checker knew a shared channel.

## The plan

| Option | Outcome |
| --- | --- |
| A beam in the manifest's entry of its satellite | Rejected. The chooser and the assessment need it with the contacts, and a manifest may be withheld while plans are published. |
| A beam per contact or per period | Rejected. A carrier is hardware, and overlapping contacts could contradict each other. So a changed beam applies to queued plans too. |
| **One beam per satellite, in a new field of each slice's first page** | Chosen. Equal beams share an entry, so 60 add about 230 bytes to a slice. |

Every slice has all beams, because a robot that has missed a revision links with satellites that its plan lacks. Each beam also carries its satellite's peak number of contacts:
a robot asks for its own rate of acknowledgements, and its slice does not show how many others share the beam.

On real processes, a station, a satellite and a robot of 0.4.0 took such a plan, saved an observation, and forwarded the pages with their beams to a station of 0.5.0.
The operator's tool of 0.4.0 refuses to sign over it, as for any unknown field.

Of 62 variants of a `beams.csv`, as spreadsheets and editors save them, none was misread: each gave the same beams, or an error with its line, except that a header without rows removes all beams.
A rate in kbit/s (8,200) passes the contacts' lower limit of 8,000, so a beam is also refused at a hundredth of one of its contacts' rates.

## The emulator

A packet crosses the beam's queue, and then its link, which applies only loss, delay and the volume of the pass. A slow or half-duplex link adds its own queue. A packet for a
failed link costs the beam, since the satellite cannot know. A packet to a group [crosses the beam once](multicast-daemon.md#the-emulator), and then each robot's link.

One pass of 80 s over robots that fill their uplinks, at real speed and size and 1% loss, without multicast, one run each on three cores of a busy machine:

| | Payload per byte of the beam: simulated; real | Beam used | Latest first payload, s |
| --- | --- | --- | --- |
| 12 robots, 3 Mbit/s, 20 s | 0.892; 0.908 | 0.95; 0.98 | 0.8; 0.2 |
| 100 robots, 8.2 Mbit/s | 0.778; 0.789 | 1.00; 0.99 | 1.0; 2.7 |

No packet overflowed a queue.

## Order across a beam

A link that sends at its contact's rate cannot take more, so lower transfers rightly start on other links meanwhile. The checker must know when a link was busy.

| Option | Outcome |
| --- | --- |
| The driver reports when each link was idle | Rejected: the rule would rest on the code that it judges, in two drivers. |
| Allow the time that the link's earlier transfers need at 0.4 of its rate | Not sufficient by itself: 180 first payloads, or a flood of headers, delay those transfers without bound. Not tried alone. |
| **That, and count only the beam's time that the lower transfers take** | Chosen |

The rule found a real inversion in 1 of 60 search seeds, and once or twice in most runs of 400 robots. Started transfers were served oldest first, so a payload of a hundredth of the score, in
large ranges, took three quarters of the beam from one in small ranges. The scheduler now serves them by priority.

**A wrong guess.** A multicast was first taken to cost its receivers' links nothing. That blamed slow links, which are busy with its repair for up to a minute: 155 of 159 reports in one run.

**A second one.** A link offers a transfer only as its turn nears, and one large lower transfer that started in that round trip counted with its whole size. An overtaking now lasts no longer than
the transfer waited after the first lower one. Reports remain on a few links in 10,000, and in seed 43 of 100 with beams. In one that was traced, higher transfers stalled a link's earlier one, while the rule drained
that link's backlog at its full rate. The rule was left as it is, because no weaker one was tested against a real inversion.

On a traced run whose `beam_usage.csv` was altered in two ways, the audit of the beam and an independent scorer counted the same violations of each of four rules.

The other rules took a contact on a beam at an equal share of it, and half-duplex links were not judged across the beam. [A later entry](beam-order.md) tightens both.

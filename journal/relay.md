# Replication without terrestrial links

## Problem

Stations that only satellites connect learn what the others hold one to three cycles late. Each must still pass on
everything within two cycles of the earliest route, on passes of about 15 GB in the `no-backbone` workload.

## First design

For each remote station, a passing satellite gets what that station has not receipted, unless another satellite gets there
half a cycle sooner or is already booked. Routes through several stations need no planning, because every station must hold
everything and applies the same rule. On top of that, the first 1,024 unreceipted items go to *every* satellite in the spare class,
and from satellite to satellite. That part needs no plan, clock or booking, and it is what carries small fleets through faults.
With it, recall on `no-backbone` seed 1 went from 0.9336 to 0.9324 and the saved share from 0.9551 to 0.9552 (with other fixes of the same commits).

### What was tried

A full run takes 17 CPU minutes, so these used its first day with 1/100 of the observations, feeder rates, satellite quota and
spare limit: 3,521 saved observations. "Late" counts routes among stations and satellites.

| Change | Late |
| --- | --- |
| Bookings published at each plan, every 150 s | 70 |
| Oldest first, in place of the archive score | 196 |
| Choose carriers against the multi-hop earliest arrival | 81 |
| Trust bookings for 3 cycles, and presume stations alive for 12 | 81 |
| No limit on spare copies | 73 |
| **Also book the whole load when the pass ends** | **8** |
| That, with oldest first and multi-hop choice | 26 |
| That, deferring to carriers up to a cycle later, in place of half | 13 |
| **That, deferring only up to a tenth of a cycle** | **6** |
| That, with priority for stations whose route is about to close | 7 |
| Chosen: the two bold rows, and spare copies are not booked, which ended a livelock | 10 |
| That, offering new items at once, with the later planner | 7 |

The guess was that single-hop booking was the fault. It was bookkeeping: the last 150 s of each pass were never booked, so
the next satellite took the same items again.

The rest looks like capacity. In the one case traced, the deadline came from a pass that carried 135 MB in 142 MB of wire time, all
of it new to the late station. The deadline ignores volume, and no order of sending fixes that. That conclusion was wrong.
The checker stops counting near 1,000; in full, seed 1 had 3,279 late observations of 759,450.

## Loading by deadline

A station stays with one orbital plane for about two cycles, and the last station in longitude gets most of its data from a
few passes a day. These runs used two days of seed 1 with 1/20 of the observations, feeder rates and quotas, under `archive-only`.

| Design | Late of 37,973 | Save p50, min |
| --- | --- | --- |
| The first | 344 | 98 |
| Least slack first; a booking counts as arrived by its multi-hop route, with a quarter cycle's wait per station | 1,420 | 73 |
| That, with an eighth | 1,901 | 72 |
| Added probability of meeting the deadline, from 128 samples in which a pass takes the item with probability 3/8 | 316 | 77 |
| That, with later holders tightening the deadline | 109 | 75 |
| That, with downlinks ordered by the loading station's score | 109 | 75 |
| **That, with downlinks failing in 1/8 of the samples** | **0** | 75 |

Least slack failed because every station relied on the same fast route through one full pass. Waits of up to ten cycles did not
help. Sampling makes routes that share a pass fail together, so a slower independent route has value. A load probability of 1/2 also
gave 0; 3/4 did too, but left 83 observations within 1,500 s of the deadline, where 3/8 left none. Separate earliest and latest times
for each booking changed nothing, and were removed.

The full workload under `utility` added cases that the scaled one lacked:

| Change, cumulative | Late, seeds 1 and 2 |
| --- | --- |
| The bold row | 39, 24 |
| (Not kept: skip loads that gain under 0.03, to leave uplink for staging. Recall rose by 0.0004.) | 2,382 on seed 1 |
| Small items rank eight times higher; an item that arrives from a cache counts as saved | 23, 8 |
| An item that staging also selected stays in the replication class; ties are broken at random; early saves are allowed for; longer leases | 1, 4 |

The changes within each of the last two rows were not measured apart. Random ties alone changed nothing on seed 1. Seeds 21 to 23 had 1, 1
and 15 late, all due by one 250 s pass at 75,210 s.

On seed 1, control traffic from stations to satellites fell from 7.7 to 4.2 GB, with one booking per pass in place of one per station. Two more
cycles of lease on relaying satellites cut lapsed leases from about 960 to 3, and raised the saved share from 0.956 to 0.962. A run takes 10 to 12
CPU minutes, up from 7.

## The last late observations

Seeds 1 to 3 had 1, 4 and 0 late. The four that were traced were at one station alone when the 250 s pass began, and booked to be
saved over an hour later. During the pass, a robot reseeded each to a satellite above a second station. That saved it, and made the
pass its only route, which the first station could not know. On seed 2, a handful of 9,300 unsaved items were saved that way.

| Option | Late, seeds 1 and 2 | Recall | Save p50, min |
| --- | --- | --- | --- |
| Neither | 1, 4 | 0.9449, 0.9572 | 95.9, 95.9 |
| Presume an early save with probability 0.5, not 0.05, for items booked to a robot | Not run, 2 | 0.9571 | 95.8 |
| **Reseed a relaying satellite only with items older than three cycles** | 0, 0 | 0.9425, 0.9523 | 96.9, 97.1 |

The second makes no arrival earlier. It removes unplanned saves, and so buys the promise with recall. It does nothing where
terrestrial links join all stations.

We took that for the only cause, but seeds 21 to 23 still had 0, 1 and 9 late. On seed 23, about 4,000 items of equal urgency had
three full passes: two at one station, which left out 7% of the 2,400 that remained for its second, and one at another, which knew
nothing of that second load and left out 12% of them. With independent random orders, some were in both parts. Now a hash assigns each
item to one station, which loads it after the other items of its rank, so small omitted parts are disjoint. This was found on a
reporting seed, so seed 24 was added to the report.

## Routes through robots

The checker's earliest arrival lets any node relay. Stations at different longitudes can share no orbital plane for hours,
while some robot always joins two planes: from one station at 30,000 s, all others are reachable in 8,760 s through robots and in 26,840 s without.

`tools/robot_route_bound.py` (last in 75d6e7e; the checker's rule B replaced it) takes a run's save times and holders, and makes every link but the robots' uplinks unlimited. Its first
form compared totals, 139 GB of further uploads with 146 GB of spare air time on seed 21, which proved nothing. It now compares them
per station and period, and counts only the uplinks to satellites that reach the station in time. On seed 3, 25.8 GB must cross
uplinks of 5.3 GB between 28,800 and 46,800 s. No way of relaying those saved observations meets the rule. It is
not a bound on every system: one could meet the rule by withholding the second copy until the slowest station is two cycles away.
That delays saving by hours to improve no arrival, and was not built.

So robots relay only while at most 1,024 observations lack a receipt. They have no plan of others' contacts, and faults
invalidate plans, so they flood. Stations publish what *is* replicated: a list of what is missing would reach the origin after
its best pass. Offering without a summary filled the 2% share of slow half-duplex links with declined offers.


## Robots in a fleet of any size

Robots relayed only while a station could publish everything that was replicated, in at most 256 streams, so never in the mission's
fleet. The satellite already has the receipts, so it now tells each robot what it wants, and the request only names stations.

These runs used the first 9 hours of `no-backbone`, seed 1, with the planner of 75d6e7e. "Late" is rule B's count without its limit of 1,000.

| Robots relay | Late | Save p50, min |
| --- | --- | --- |
| Nothing | 692 | 79.6 |
| What the satellite knows to be saved | 693 | 79.6 |
| Also unsaved observations, by archive score | 173 to 176 | 61 |
| That, for every remote station and not only distant ones | 182 | 61.1 |
| That, for distant ones, with those relayed before last | 175 | 60.9 |
| Newest first | 208 | 66.8 |
| Own observations first | 391 | 73.6 |
| Oldest first, those relayed before last, every station | 345 | 76.3 |
| Own first, those relayed before last, and satellites also load robots | 307 | 72.7 |
| Those relayed before last, then own first, then newest | 145 | 69.2 |

A satellite learns of a save one to two cycles later, when the most useful passes are over, so only unsaved observations gained much. What
remained was a robot's pass full of relays of which too many reached the station another way first; rule B counts those bytes as free.

We chose the last row, since these 9 hours showed no lateness under rule A. That was wrong: two days of seed 51 had 104 late under rule A, all three
that we saw in hour 20, where earlier seeds had had at most one. An early save starts a deadline that the first station does not know of.
**So with a large backlog, robots relay only what they know or can presume to be saved, in the order of the last row.** The first 26 hours of seed 51
then had none late under rule A. Rule B stays broken, probably by about as much as without robots. Robots thus matter mainly for long isolations, and for a
station that only they reach.

No arrival is later with unsaved relays, and saves are 10 to 18 minutes sooner at the median, so here rule A and a user's interest disagree. To have both,
a station would have to load each unsaved observation as if it might be saved at any moment, which was not built.

### Full satellites in the fault search

Seeds 0 to 2,999 without stressors; about 750 have small satellites.

| Change | Seeds that break rule B |
| --- | --- |
| None | 15 |
| **Prefetch cannot displace what a station lacks; a satellite protects what it has just released; robots relay on request** | **9** |
| That, evicting the largest relayed item first | 8 |
| That, with copies that no plan needs in the spare class | 10 |

The three changes of the second row were not measured apart, and the last two rows are within the noise, so they were not kept. In the nine,
the satellite or the pass was full of custody and other relayed copies, some of which the station had by then.

### Where the time goes without terrestrial links

100 robots, 12 stations and 12 hours, with feeder links scaled to the fleet, took 3.7 CPU minutes on 75d6e7e's planner, against 1.2 with slow links.
In a 30 s sample with a first version of the new relay, planning the load of a satellite took 39%, half of it `Schedule::rank_items`, and
summarizing fragmented receipts 8%. Building alias sets one alias at a time was the largest single cost. Relay bookkeeping took 30%, because each link
recomputed the hub's backlog every 5 s; the hub now does that once for all its links, and every 2 minutes when the backlog is large.

## Relaying under the revised rules

The [revised rule B](promise-checker.md#what-a-node-could-know) excuses a route if one of its links was full of needed copies that are at
most two cycles newer. Every route through a robot crosses its uplink, which has a sixth of its air time to spare. So robots fill that, and their downlinks
stay free for prefetch. This removed the three-cycle delay, the distinction of distant stations, the two modes at 1,024 items, and the scores that satellites kept for stations.

The difficulty is the order. Oldest first wastes the link, since a satellite gets receipts up to 4.5 cycles after it could have. Newest first passes older
observations. We estimated, and did not build, robots that carry all receipts: 0.3 MB a pass for `no-backbone`, but 6 MB for `slow-backbone`.

### `no-backbone`

Simulated at full size; each row includes those above it. The checker stops near 1,000.

| Change | Seed, hours | Late: rule A, rule B | Recall |
| --- | --- | --- | --- |
| None | 1, 48 | 0, over 1,000 | 0.944 |
| Robots relay all needed copies of up to two cycles first, copies for neighbours among them | 1, 48 | 0, 670 | 0.959 |
| Copies for neighbours get a tenth of a pass ahead of uploads; they had taken up to half | 2 and 3, 24 | 0, 241; 0, 325 | 0.925; 0.895 |
| The window is 1.5 to 2.75 cycles, and the share an eighth. An overloaded station loads old items first. | 2 and 3, 24; 1, 26 | 0, 0; 0, 55; over 1,000, 0 | 0.932; 0.900; 0.908 |
| Only 64 old items override a station's ranking | 1, 26 | 20, 0 | 0.908 |
| The same | 31 to 33, 48 | 4, 0; 0, 0; 0, 5 | 0.968; 0.950; 0.966 |
| (Not kept: rank 64 passes' worth, not 16) | 1, 26 | 21, 0 | 0.908 |

Once a day one station is 5.4 cycles from the others. Fresh copies for neighbours then passed observations three cycles older, hence the lower bound of the window.
The report of that lag arrived after it had ended, and stations then filled a 250 s pass, the only route for hours, with items that had arrived.
The late ones under rule A still depend on that pass. We guessed that the limit of one plan left them out, which was wrong. Without the 64 old items that go first,
2 are late in place of 20. That was not tried on the fault search, for whose small satellites they go first. With 400 robots and no links at all, which is far overloaded, rule B is broken over 1,000 times.

### `slow-backbone`

| Finding | Change |
| --- | --- |
| Routes counted on the slow links, so satellites seemed to gain nothing, and prefetch took a third of their uplinks. | Routes ignore terrestrial links while one is slow, and any needed copy precedes prefetch. |
| Comparisons queued what a peer lacked in the order of aliases. | The backlog is kept in groups by age, and a slow link reads a third of a cycle ahead. |
| In the first cycles, replication takes a fraction of a cycle, so copies aged 1.5 cycles had arrived. | The window starts two cycles below the oldest missing receipt. |
| Where most offers were declined, a link idled between replies. | The offer window grows with the share declined. |

The last two rows, not measured apart, cut the late observations of 8 hours of seed 1 from over 1,000 to 546 of 465,000. **Rule B stays broken there.** The
earliest ones cross a station uplink in the first cycle, which carried items that had arrived since the last receipts: a linked station signs most streams only every 16 minutes.
Signing each round while a link is slow is the next thing to try. Scaled fleets misled us: at a tenth of the rate a transfer outlasts its grant, and most violations were such duplicates.

| CPU time | Share | Change |
| --- | --- | --- |
| A satellite compared each robot's list with the receipts every 5 s | 21% | Once per list: 3% |
| Summarizing receipts with Roaring's operations on runs | 20 to 26% | One linear merge per receipt |
| Relay plans | 18 to 22% | Rank 16 passes' worth, and keep a plan that still fills the pass |

The whole day still takes over 50 minutes on three threads, against 8.5 for a day of `reference`.

### The fault search

Its station links carried a whole trial's data in seconds, so no ranking ever mattered. A fifth of the trials now have thin links, and 3% a backlog of 1,500.
Of 10,000 unused seeds, none breaks rule A and 11 break rule B. Of 11 other such seeds that we traced, all had satellites of under 40 MB, and 9 an observation of 11 MB,
whose partial copies take the space of the whole. Letting spare copies evict partial ones cleared 6 of 14 seeds, no more than any other perturbation did, and was not kept.
Seed 1728 of the earlier search was of that kind.

## Finding where the room was

We counted violations without the checker's limit, grouped them by the roles on their route, and then read the traffic of the link that had room.
All figures are simulated.

### `slow-backbone`

A quarter of the robots and rates (`--robots 100 --feeder-up-mbps 2.5 --feeder-down-mbps 37.5 --backbone-mbps 1.25 --hours 14`) has the same lateness and takes
four minutes. Seed 1 has 213,000 saved observations; without links it saves 0.910. Each row includes those above it.

| Change | Late | Saved share |
| --- | --- | --- |
| None | 21,657 | 0.932 |
| Under overload, load a random sample of what the satellite's next stations lack | 2,917 | 0.934 |
| No first copies on a link that is two cycles behind | 226 | 0.908 |
| No satellite races a terrestrial transfer | 6 | 0.908 |
| Such a link takes the first copies that the satellite cannot save sooner; each sender has its own order | 25 | 0.935 |
| The sample is four passes, not two; ranges of 30 s; grants return within 16 s | 1 | 0.936 |

- We had blamed stale receipts. But half of the station uplinks carried items that every station had: the 64 oldest went ahead of the ranking, and
  all stations chose the same lowest sequences. Sampling also needs no ranking and no booking.
- A third of the first copies were third copies, because the satellite had already passed another station. The plan shows when it cannot have.
  Dropping them all saved less than no link does.
- Eleven senders offered one peer the same items in the same order, so most offers were declined, and links idled.

A permanent link has 1,440 intervals a day, and an eighth of one that does not count is a route. At full size, 94 of 190,000 such minutes still made
3,382 observations late. Most were on links whose sender had run out of known items between two comparisons. Such a link seemed to recover, and then sent new items first.
It now compares early, and stays behind while it has old items. Twelve hours of seed 3 then had none late.
A whole day of seed 1 had 10,969, through a fault that we had just added: ranges were sized by the measured rate, so a dip split transfers into single chunks, which kept the rate low.
They are now sized by the published rate.

CPU time: a satellite summarized a stream once for each station's receipt (16%), and now once a tick. It also chose a robot's stock every 5 s (10%), and now when its view
changes. With the new sequence sets, and not measured apart from them, a day fell from 120 to about 50 CPU minutes, with no function above a tenth.

**Without any terrestrial link the same fleet still breaks rule B,** for 102,000 of 1.4 million observations. Receipts are too large for robots, and arrive cycles late, so
no node knows how far the worst station lags. Sampling by the oldest missing receipt cut 5,264 to 3,694 at a quarter of the size.

### `no-backbone`

Every late observation under rule A had missed the full 250 s pass at 75,210 s. One later pass could have made up for it, but arrives 100 s before the
deadline, and the ranking gave no weight to the last 3% of a cycle. These runs are the first 26 hours.

| Change, cumulative | Late under rule A, by seed |
| --- | --- |
| Robots carry receipts | 2, 3, 43: 0. 41: 9 |
| (Not kept: no 64 oldest first) | 41: 5, and 6 under rule B |
| Robots carry bookings too | 4, 7, 43: 0. 1: 14. 5: 32. 6: 7. 8: 238. 41: 79 |
| **An arrival counts up to 30 s before the deadline; bookings may take a quarter of a pass, not 8%** | 1, 5, 6, 8, 41: 0 |
| (Not kept: a pass takes an item with probability 2/8 or 5/8) | 1, 41: 0 |

The two changes of the bold row were not measured apart. Seeds 7 and 9 to 12 also had none late in 26 hours. Over two days, seeds 41 and 42 have none, and recall is within 0.0003 of before on 41 and 43.
**Seed 43 has 42 late under rule B** (before: 24, and 3 under rule A). The three that we saw had room on one pass of one robot, at 66,610 s; we did not trace why.

### The fault search

Rule B failed on 7 to 16 of 10,000 seeds, and with most of these changes on 20 of 30,000. For statistics we forced small satellites and no terrestrial links, and stopped after 13 cycles.

| Change, cumulative | Failures per 1,000 such trials |
| --- | --- |
| None | 9 |
| A restarted satellite remembers that it relays; it evicts the largest needed copy first | 11 |
| It evicts only for entries that then fit, and partial copies first; old or small copies displace new or large ones | 12 |
| Robots carry receipts | 8 |
| **Only a copy that is 1.75 cycles older displaces; size does not count** | 7 |
| The changes for slow links and `no-backbone` | 5.5 |
| (Not kept: custody evicts large copies first) | 4.8 |
| (Not kept: that, and small copies displace large ones; that, and fewer offers at the end of a pass) | 7.5; 8.5 |
| (Not kept: a load displaces only much newer needed copies, in three variants) | 5.8 to 7.3 |
| (Not kept: large copies first, a margin of 2.05 cycles, and protection without a relay request) | 4.0 |

The samples were 1,500 to 4,500 trials, so only a factor of about 1.5 is beyond the noise. We found no case in which the checker departs from the rule's words. In most, a full store refused or
evicted an observation, mostly of under 300 KB, while some of its space was not subtracted: a grant whose transfer was under way or never came, a partial copy, or
a copy whose receipt could have arrived seconds earlier. The rule gives links 15% of slack and stores none, so a gap of 20 KB in 20 MB is a route. With 0.85 of the quota,
3 of 1,000 remain, several through full robots, which evict for prefetch what they hold for no relay.

Evicting only for entries that fit probably also helps `small-satellites`: between two builds that differ by this work and a few other commits, twelve hours of seed 1 saved 0.935
in place of 0.886, and recall rose from 0.858 to 0.871.

Two kinds were on thin terrestrial links, and are fixed: a half-duplex one gave an idle direction half of the air time, and a transfer that took longer than the time between restarts never finished.

## Third copies, and the window of an excess backlog

All figures are simulated, on seed 1, and count violations without the checker's limit.

### `slow-backbone`

Fourteen hours hid most of it: the same quarter of the fleet breaks rule B 3,588 times in 24. The terrestrial links were full, but for minutes on end of *first copies* that were already saved.

| Cause | Change |
| --- | --- |
| A link under two cycles behind took any first copy. One sent nothing else for 80 minutes, most of it already saved. | Every link takes only what the satellite cannot save sooner |
| A replica that arrived in ranges counted as an upload | It counts as a replica |
| The plan cannot show whether a satellite has already delivered an upload elsewhere | Its inventory lists that |
| A satellite's sample had new items ahead of old ones | Those below the best age leave last |

The first two, with a window that starts 0.75 cycles later, left 219 late, and raised the saved share from 0.938 to 0.944. About 60 had a route through a busy link, probably in minutes in which two senders
brought the same range of a payload of over 4.4 MB. At full size no payload goes in ranges. An eighth of the fleet has 38,703 late, mostly through ranges, and is no model of it.

| Then, with the satellite's list | Late | Saved share |
| --- | --- | --- |
| (Not kept: the window of an excess backlog, below. Uplinks carried copies that had arrived.) | 800 | 0.953 |
| The sample in random order | 177 | 0.953 |
| **New items last** | **115** | 0.953 |

**Rule B stays broken.** Most of the 115 cross a terrestrial link in a minute in which 0.86 to 0.96 of it counted. We did not run the full size, or trace the rest.

### No terrestrial links

An eighth of the robots and rates (`--robots 50 --feeder-up-mbps 1.25 --feeder-down-mbps 18.75 --backbone-mbps 0 --hours 18`) takes three minutes. Every uplink was full, but of observations over two cycles
newer than the late ones: the window followed the lag that was *known*, which is cycles too low. A station whose backlog would fill 64 passes now says so in its request, and all nodes then follow the oldest missing receipt.

| Start of the window | Late of 131,000 | Delivered to stations, GB | Recall, of 64 entries |
| --- | --- | --- | --- |
| Three cycles below the known lag | 4,962 | 993 | 0.769 |
| For stations, two below the oldest missing receipt | 2,831 | 988 | 0.775 |
| For robots too | 1,063 | 984 | 0.768 |
| 1.25 below | 230 | 976 | 0.763 |
| **1.75 below, plus the age of the request; a sample prefers what the next stations lack only within the window** | **35** | 972 | 0.765 |

The promise costs 2% of the replication, since more of the oldest copies have arrived. The saved share stays at 0.903. The last 35 crossed robots' uplinks that were at least 0.94 full of needed copies.
A quarter of the fleet has none late in 16 hours, and `no-backbone` seed 43 none in 48. We did not find which change cleared that seed, and did not run the fleet without links at full size.

## Reports over slow links

All figures are simulated. We listed, for each late observation, what filled the route that the checker had found. At full size, seed 1 had 1,117 late.

| What filled the route | Change |
| --- | --- |
| First copies that a satellite had saved meanwhile, or had delivered before | Stations report new payloads in `Stored`; first copies leave by the satellite's next pass |
| Idle time of 8 to 19 s, while the peer declined thousands of payloads that a satellite had just brought | The same reports |
| Idle time of 3 to 6 s every 8 s: hundreds of `Busy` payloads were offered again, and outranked the grants | A slow link retries after 120 s, offers four windows ahead, and keeps grants for 30 to 60 s |
| New items on a link that seemed to recover between two reads of its backlog | It stays slow while any payload is unread |
| Duplicate ranges, at a quarter of the size only. A cancellation names a payload, but the sender kept its other ranges; a comparison queued a payload whose last range was in flight. | Ranges are returned together, and none while one is in flight |
| A station with few old items loaded satellites with new ones | A sample has only items of the best age or more |
| That sample then had items which every station received during the pass | The reports withdraw them |

| Change, cumulative | Late, quarter size | Late, full size |
| --- | --- | --- |
| None | 115 | 1,117 |
| (Not kept: keep the grants of a payload in flight, but return ranges singly) | 788 | |
| (Not kept: ranges together, a corrected list of deliveries from the satellite, and no read while grants are blocked) | 64 | 860 |
| Ranges together, the reports, the order of first copies, and no early recovery | 85 | 59 |
| The retry, the window, the sample, and the range in flight | 14 | 0 |
| **Withdrawal from the sample** | **0**; seed 2: **0** | Seed 2: **0** |

Changes within a row were not measured apart. At full size, recall went from 0.7944 to 0.7958, the saved share from 0.9601 to 0.9598, and CPU time from 46 to 49 minutes on a loaded machine.
We first tried to infer from the satellite which uploads were saved. Each correction left another case; asking the stations covers all of them.

The last three rows had two further changes that were then dropped, since neither had a measured gain: `Busy` replies widened the offer window, and hubs withdrew replicated copies from a robot's queue.

## A window that outlasts the lag

One simulated, traced run of `no-backbone` at full size (seed 7301, 0e2c4a62) has 54 of 732,784 saved observations late under rule B, where a89e2df6 had 30. The three that the report names were 30 to 151 s late at station-1.
Their route with room was one pass of robot-33 under satellite-48, at 153,360 s, while that satellite was also over station-1. Stations loaded them onto a dozen or more satellites, but the first to deliver them there came two cycles later.

| The robot's uplink in that pass | Age, cycles | MB |
| --- | --- | --- |
| First uploads | Under 0.5 | 71 |
| Copies for neighbours | Any | 6 |
| Relays, **all of which every station already had** | 2.5 to 4 | 31 |
| The three late observations, which were not sent | 0.2 to 1.2 | 0.15 |

So the uplink was full, and its relays were useless. A robot has no receipts to judge by, and sends the ages of its relay window first. That window normally starts at 1.5 cycles or less, and later only if a station reports a lag of over 4.5 cycles.
We infer that the report of the daily lag of 5.4 cycles was still in force after that lag had ended, as it was for the stations' loads above. We did not read the report in the run, or trace the other 51.

**Not fixed.** A shorter life for such a report, or a part of each pass for the usual window, changes the order of all relays, and needs several full-size seeds to judge: this run alone took an hour of CPU time in the dev profile.
We have no small scenario that shows it. The recall gate's `no-backbone` has none late.

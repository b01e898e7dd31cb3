# One packet loop for all links

## Problem

A satellite with 180 robots took 1.3 cores and 160 MB, and a flight computer has about 0.8 cores. The roofline, from the costs of system calls, encryption, hashing and writing, is 0.12 cores.
The target was 0.4 cores and 100 MB, and a goodput of 0.9 for 400 robots on one core. All figures are of real processes: `passes goodput --robots 180 --loss 0.005`, with the satellite on two cores.

## Small changes first

On quinn's own driver, in passes of 20 s, one run each. The machine had a load of 50 to 75, so differences under 0.1 are noise.

| Change | Cores | Notes |
| --- | --- | --- |
| None | 0.84 | |
| One thread for the socket and all links | 0.77 | |
| That, and the runtime sleeps until a tick of 10 ms | 0.67 | Each access to the store then took a tick, and uploads fell from 0.84 to 0.67. |
| A commit every 100 ms, alone | | The store's thread fell from 0.14 to 0.04 cores. |
| All three | 0.68 | |

The profile stayed flat, with a channel, a lock and a wake-up for each packet. And [the beam](beam-acknowledgements.md) needs control over when a connection transmits. So `link/packet_loop.rs` now drives `quinn-proto`.

## The loop

The tasks that read a stream stay. Each states how many bytes it needs, and the loop wakes it once for a chunk. In a crowd the socket leaves the runtime's poller, which would wake for each datagram even without a reader.
The thread does not sleep outside the runtime, so results of the store and the state machine still arrive at once.

An idle machine of 32 cores, release builds, passes of 40 s:

| Code | Cores | MB | Runs |
| --- | --- | --- | --- |
| 0.4.0 | 1.29 to 1.41 | 158 to 163 | 3, alternating with the next row |
| The loop with a tick of 10 ms, and a commit every 50 ms | 0.57 to 0.63 | 156 to 159 | 3 |
| With batches of store operations, less memory, and a tick of 20 ms | 0.69 in a fresh machine; 0.59 on one core beside two other runs | 144, 149 | 1 each |

So both targets are missed. With 400 robots on one core, goodput was 0.56 up and 0.41 down with 0.4.0, and 0.74 and 0.64 with the first loop. Beside twelve other runs, the third row gave 0.67 and 0.47.

The later changes, each as far as we could separate it:

| Change | Its own effect |
| --- | --- |
| Store operations of slow links in batches | Context switches of the links' threads fell from 5,700 to 1,800 a second, and their time in the scheduler from 0.037 to 0.020 cores. |
| The allocator returns freed pages at once | Anonymous memory fell from 155 to 113 MB on the loaded machine. |
| Chunks are queued in pieces of 8 KB, and read 100 ms ahead instead of 200 | Computed: 170 to 100 KB per link. It did not show beside the last row. |
| A tick of 30 ms and bursts of 60, against 10 and 37 | 0.54 against 0.66 cores, run side by side. We took 20 and 57, which a link's queue of 100 ms holds with a late timer. |
| A tick of 40 ms against 20, with equal bursts | 0.82 against 0.83: nothing. |
| A round's sends follow each other | Waking the receiver was 7% of the profile. Measured only with the larger bursts. |
| Transparent huge pages | No less CPU time, and 22 MB more. Not kept. |
| The allocator retains no full pages, and collects more often | Nothing. Not kept. |

Wrong guesses: that a visit's cold state dominates, so that packets should wait 40 ms for their link's burst. The loop's thread took 0.32 cores with that and 0.33 without, because the waiting packets go cold instead.
And that the allocator's statistics by size show the live memory: they count a block that another thread frees as live.

## What is left

On the loaded machine, the loop's thread takes 0.33 cores: quinn 0.10, the kernel 0.07, encryption 0.04, copies 0.03, our code 0.03, and the allocator and runtime 0.03. No function has over 6%.
Reading, verifying and writing take 0.13, a fifth of it for the signatures of headers. Encryption costs 2.6 times its roofline, which was measured on hot caches, so that roofline is probably too low for the rest too.
In a fresh virtual machine, the first touch of each page of the page cache added 0.12 cores.

Of the memory, 25 MB are pages of the executable, 14 the idle node, about 20 the links' state in the state machine, 12 the incoming chunks and about 20 the outgoing ones. Most of the rest is the allocator's partly used pages.

Not built: one loop per core, which a station would need beyond what one core carries; `sendmmsg`, which `quinn-udp` lacks; a QUIC implementation without an allocation and a B-tree entry per packet.

## A probe that came too soon

Thirty robots on one full channel had a goodput of 34 and 35% with the loop, against 52% before. Repeats showed that most of that was chance: five runs each gave 33 to 43% against 38 to 52%.
But the loop sent 58,000 to 61,000 packets in every run, against 53,000 to 56,000. The old task had looked for a due tail probe once per interval, and so sent the first half an interval later than the loop's exact timer.
With the deadline rounded up again, three runs gave 53,000 to 54,000 packets and 40 to 45%.

## The queue of writes

A finished transfer did not wait for its commit, so 16 fast links with payloads of 1 KB took a satellite to 619 MB. All links now share 2,048 entries, which last until the state machine has the result. A limit per link would grow with the crowd.
A link waits for an entry as it does for a write: after 10 s it drops payloads, so that control messages keep flowing.

Only transfers of links wait for a common commit, and only if the last was under 50 ms ago. Delaying every write would limit an import, which waits for each, to 20 a second.

## What the loop had cost fast links

`tests/measure_direct_upload.py` uploads over loopback, without the emulator. On a loaded machine, the loop carried 1.2 to 2.3 Gbit/s against 1.7 to 2.6 with 0.4.0, and its receiver took 111 to 160 MB against 76 to 103.

| Cause | Change | Evidence |
| --- | --- | --- |
| A round read all that waited, so the stream's reader wrote one block per round, and the backlog filled the window. | Without a tick, a round reads about 256 KB, and copies no payload into chunks. | 1.46 to 2.05 Gbit/s into a station, loaded |
| The window followed the published rate, with a round trip of at least 10 ms. | The published rate counts with the least round trip, and a reader with a backlog widens no window. | Not measured alone |
| A satellite returned freed pages at once, and faulted them in again. | Only a crowd of slow links does. | 1.2 and 1.4 against 2.0 and 2.2 Gbit/s, loaded |
| Outside the plan, the window grew only while half of it was in flight. It is paced over 10 ms, so a faster node had less in flight. | On such a link, the packets of the last 10 ms count. | 0.2 to 0.3 against 3.2 to 3.5 Gbit/s, idle. Load had hidden it. |

On an idle machine, three runs each, the upload now has 3.6 to 3.8 Gbit/s against 2.6 to 3.0, with a receiver of 69 to 95 MB against 68 to 100.
Outside the plan the receiver takes 61 to 64 MB against 40 to 43, at three times the rate.

Three rows of the benchmarks' table of links had seemed worse, but their old cells were of 0.3.0. Side by side with 0.4.0 on a loaded machine, no row is lower by over 0.001, except one:
at 150 Mbit/s, 600 ms and 10% loss, a development build gave 0.86, 0.88 and 0.90 against 0.89 to 0.90. We do not know the cause. The row of the clean link was not repeated.

A review of the loop for stalls and lost wake-ups found the unplanned window, the windows that an overloaded node widens by its own delays, and a widened window that waited for the next packet to be announced.

## A second round for the crowd

An idle machine, passes of 25 s, three runs side by side, with one change reverted or added in each. Differences under 0.02 cores and 10 MB are noise.

| Variant | Cores | MB |
| --- | --- | --- |
| The next four changes together | 0.52, 0.52; alone 0.49 | 158 to 162 |
| Without: input waits for the link's burst | 0.54 | 153 |
| Without: slow links commit every 200 ms, except at a contact's end | 0.54 | 154 |
| Without: a link's datagrams share buffers | 0.55 | 151 |
| Without: freed pages stay for 10 ms | 0.54 | 145 |
| Without all four | 0.61, 0.61 | 133, 140 |
| Added: a tick of 28 ms. We took 25, for a link's queue of 100 ms. | 0.49 | 161 |
| Added: writes of headers also wait 200 ms. Not kept. | 0.52, 0.53 | 155, 156 |
| The first runs in a fresh virtual machine, whose pages are untouched | 0.73 to 0.75 | 152 to 172 |

Then came a pool of 8 KB buffers for both directions, reads ahead of writes, and pages that a crowd returns at once again. We could not measure those one by one.
In passes of 40 s, alternating with 0.4.0:

| Code | Cores | MB | Goodput up, down |
| --- | --- | --- | --- |
| 0.4.0 | 1.40, 1.30, 1.30 | 163, 164, 161 | 0.930, 0.929 |
| d7eb7d15 | 0.53, 0.50, 0.49 | 137, 137, 138 | 0.928 to 0.932, 0.926 to 0.928 |
| The same, 400 robots on one core, one run | 0.99 | 538 | 0.83, 0.60 |

All three targets are still missed. Wrong guesses: that the pool would remove the allocator's slack, and that reads ahead of writes would save the downloads of a saturated satellite. Before those two, 400 robots had 0.86, 0.60 and 425 MB in a pass of 25 s.

A sampled heap profile of 180 robots had 68 MB live: about 22 of outgoing payload, 14 of incoming, 12 of the state machine, and the rest in QUIC and the tasks. The executable adds 28.
So 100 MB needs less live payload too. The slack is spread over 40 size classes, in the pages of ten threads.
Next, in this order: find what a saturated satellite holds, and why it sends less than it receives; fewer blocking threads; dropping committed payloads from the page cache, for the untouched pages. [A later entry](saturated-satellite.md) has the first two.

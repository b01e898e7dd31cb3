# A saturated satellite

## Problem

With 400 robots on one core, goodput was 0.83 up and 0.60 down, and the satellite took 538 MB. With 180 robots it took 0.5 cores and 137 MB, against targets of 0.4 and 100.
All figures are of real processes: `passes goodput --loss 0.005`. Goodput here includes the ranges of unfinished payloads, and is over the capacity before loss.

## Causes

A heap profile under overload had 33 of 76 MB in received datagrams that no task had read. We found the causes by reading, and confirmed them with a switch for each.

1. **The packet loop starved the links' tasks.** It is the runtime's main future, and tokio polls that again after 61 tasks. An overloaded loop never sleeps, so each round woke hundreds of tasks and let 61 run.
   Uploads piled up in their windows, and reads missed their 100 ms of read-ahead. Now up to 4,096 run.
2. **A backlog counted as the link's rate.** A late reader takes a whole window in one period of 100 ms, and the peak rate never falls. The sum of those rates shortened the tick from 17 ms to 4, and a peak over 10 Mbit/s also ends the batching of writes.
   Now the peak rises only after two windows of excess, which a peer at its published rate cannot deliver.
3. **Queues widened the windows.** A window followed the smoothed round trip, and a stream with a gap took a second window out of QUIC. Now the slow links of a crowd share 32 MB, but each keeps what its least round trip requires. Windows of up to 512 KB take no second one.

## Each change

An idle machine of 32 cores, release builds, 400 robots on one core for 30 s, two runs side by side. One run each, so differences under 0.04 and 25 MB are noise.

| Variant | Up | Down | MB | Mean tick, ms |
| --- | --- | --- | --- | --- |
| None | 0.88 | 0.75 | 315 | 4 |
| Only 1 | 0.87 | 0.75 | 252 | 8 |
| Only 2 and 3 | 0.83 | 0.80 | 295 | 17 |
| All, beside "None" | 0.87 | 0.80 | 253 | 17 |
| All, with two blocking threads | 0.89 | 0.85 | 256 | 17 |
| All, with twice the read-ahead | 0.89 | 0.85 | 267 | 17 |
| All, with a tick of 25 ms | 0.86 | 0.85 | 278 | 25 |
| At 3 Mbit/s, or 1.5 times the core: none | 0.62 | 0.48 | 484 | 4 |
| The same: all | 0.67 | 0.63 | 359 | 12 |
| The same: all, with windows of 60% | 0.64 | 0.57 | 342 | 13 |

The first pair ran in a fresh machine, where 180 robots also took 8% more CPU time. So the three added variants probably gain nothing, and we kept none. We did not separate 2 from 3.
Under saturation, the pool allocated 360 MB of buffers in 24 s, so it now keeps up to 64 MB of free ones instead of 16. That is not measured alone.

With that and the lenient rule below, in passes of 40 s beside three fast links, two runs gave 0.864 and 0.899 up, 0.805 and 0.882 down, and 260 MB. The target of 0.9 is still missed: the core is full.

Not kept: narrowing a window by the bytes that wait behind its gaps. At 3 Mbit/s on a contended host, a strict rule gave 375 MB, a lenient one 263, and none 253.
The share has a cost. When the round trip of 180 robots rose from 16 to 600 ms for a third of the pass, goodput was 0.90 up and 0.91 down; we did not run that without the share. With 400, such uploads would get about two thirds of their rate.

## The 180 robots

Nothing helped. Three runs side by side, 30 s, the satellite on two cores. Goodput was 0.92 to 0.93 in all.

| Variant | Cores | MB |
| --- | --- | --- |
| Before, three runs | 0.47 to 0.51 | 138 to 141 |
| The changes above, four runs | 0.47 to 0.51 | 135 to 138 |
| Two blocking threads instead of six; one | 0.47 to 0.50; 0.49 | 131 to 133; 131. Not kept: two blocked reads would stop all links. |
| A tick of 33 ms, which halves the visits | 0.48 | 142 |
| AES-256 as before, against AES-128 | 0.46 against 0.47 | |
| Outgoing chunks not copied into the pool | 0.47 | 146 |
| Freed pages not returned at once | 0.47 | 147 |
| Batches of store operations of 24 ms | 0.48 | 140 |
| The allocator reclaims pages across threads; collects more often | 0.48; 0.48 | 134; 138 |

The loop's thread takes 0.29 cores, the blocking threads 0.13, the store's 0.03 and the driver's 0.02. Half the visits cost the same, so the loop's time is per packet, at 4.8 µs. Our guess that visits dominate was wrong again.
The memory is 27 MB of executable, 18 before the pass, 40 in the pool, and about 50 in other size classes, none of which has over 6.

## The fast, lossy link

At 150 Mbit/s, 600 ms and 10% loss, nine runs each on an idle machine gave 0.863 to 0.902 of the capacity after loss with 0.4.0 (mean 0.887), and 0.874 to 0.899 now (0.884). The standard error of the difference is 0.005, so the row is not worse. The satellite takes 0.17 cores instead of 0.37.
The first payload of the download came after 1.8 to 3.8 s, and always after 1.8 with 0.4.0. We did not find out why; all runs had one seed.

On a loaded machine, a development build with these changes equalled the earlier release build within 0.003 at 10% loss with a changing round trip, and with reordering. At the dock, five passes of 25 s gave 0.85 to 0.87 against 0.86 to 0.88.

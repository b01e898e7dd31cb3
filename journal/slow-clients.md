# Close the connection that uses its share least

## Problem

In 75d6e7e, 1,050 idle connections without a token took every descriptor, and receptions failed. Stalled downloads held
8 MiB each, a gigabyte in all. 130 slow puts made every other put get 429. The same kind had more members: unfinished JSON
bodies, unread answers, chunked puts in `TMPDIR`, and the storage that a slow put reserves.

## Options

| Option | Why not |
| --- | --- |
| A limit that refuses newcomers | That was the fault: the slow clients keep the slots |
| A minimum rate | Cuts off a sensor on bad Wi-Fi although nobody needs what it holds, and a client just above the rate still holds it |
| Limits per token or address | A robot's programs share both |
| **Close the worst holder, only at a bound** | Chosen. Below the bounds, slow clients finish. |

The limit of 128 puts was removed. Cancelling the slowest of them would have lost captures for no gain, since the limit on
connections bounds their memory too. A test has 200 stalled puts, which all finish.

Downloads are never closed for memory. Beyond 64 MiB they are streamed chunk by chunk, which costs a second read.

## Reserved storage

The first design ranked uploads by their average rate. A client that sends 99% at once and then a byte at a time has a good
average for ever. So the put that lacks space measures the others for one second. It also measures itself, and cancels only
an upload that needs over twice as long; otherwise two slow clients would cancel each other in turn.

Each part of a body keeps the server's whole read buffer allocated, so a client that sends single bytes could hold a buffer
per byte. That was found by reading; parts below 4 KiB are now copied together.

The first test of unfinished bodies passed on 75d6e7e too: it measured memory while the bodies were still in the kernel.
Once corrected, it showed 393 MB against a bound of 128 MiB. Closed connections kept their buffers until their tasks next ran,
and a reused buffer is resident however little of it is written. Bodies are now charged at their declared length, and wait.

# The daemon's threads and memory

A satellite must serve 400 links on 4 cores in 512 MB, a robot must stay under 64 MB, and no query may wait for a link or
the planner. So the state machine has its own thread, the API and the links have separate runtimes with separate pools
for disk access, and queries read an atomically swapped snapshot. The figures come from the benchmark that
preceded `passes`.

## The socket's reader starved

The first design ran the QUIC endpoint and all connections on one runtime with four workers. With 400 robots on an
overloaded machine, the satellite kept sending about 25 MB/s but received about 5 MB/s. RTTs rose to 800 ms, and the
kernel dropped packets for lack of receive buffer.

We first blamed the pacer's back-off, and changed it: goodput stayed between 10 and 16%. The scheduler's statistics then
showed that the workers waited for a CPU over 80% of the time. The one task that reads the socket yields after a short
time slice, and then queues behind 400 connection tasks, so a shortage of CPU falls on reception.

Now the socket has its own thread, and three workers run the connections. Goodput up, in alternating runs with the
satellite on four cores; in brackets, the seconds for which the virtual cores waited for the host:

| Design | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| One runtime | 21.3% (402) | 61.8% (107) | 89.6% (2) |
| Own socket thread | 89.8% (82) | 89.9% (6) | 90.2% (2) |

With enough CPU the designs are equal, at 2.7 to 2.8 cores; the gain shows only under contention, which differed between
runs. The same commit changed the back-off, and made the payload receiver sleep until a chunk should be complete instead
of waking for each packet. Those were not measured separately, and the total CPU time shows no clear gain from the sleep.
On a machine with a load average near 100, both designs collapse, to about 20% or less.

Several sockets with `SO_REUSEPORT` were not tried: the reply to a dial could arrive at another socket, and one thread
was enough.

## Huge pages

A robot in a pass had a peak resident size of 36 to 45 MB. On a satellite, 64 of 67 MB of anonymous memory were
transparent huge pages, which the allocator asks for. The node now turns them off for its process, and a robot's peak is
25 to 28 MB. The effect on CPU time was not measured.

## A repeated put on a full node

Admission comes before the body is read, but the id is known only afterwards. A client that retries the put that filled
the node would be refused, although its observation is stored. So after a refusal, the node looks for a held observation
with the same metadata and size. Only if there is one does it read the body, and it hashes it without storing it.

# The cluster launcher, and what real processes showed

## No process left behind

A pipe whose closing tells a node to exit does nothing for a node stopped by a `pause` fault. The parent-death signal
with SIGKILL does, but it fires when the forking *thread* exits, and Tokio retires idle blocking threads. All forks
therefore happen on one thread that lives as long as the cluster. A test stops one node and kills the launcher.

Data cannot be deleted after SIGKILL, so the next run deletes temporary state directories whose lock is free.

## Evidence

The client computes every id from the scenario before the run. That checks the nodes' ids, and identifies a put that got
no reply. Event logs are written after a change is durable, so a kill can hide one. The replay then records it at the
time of the kill, only if the node later sends, releases, answers with or still holds the observation.

The disk estimate first allowed 1 MB per empty node. 1,000 idle nodes took 4.7 GB, from preallocated space and a copy of
the manifest each, so both are now counted.

## The demo's schedule

Three hours of real orbits in a minute needs speed 180, at which the 20 s promise is 110 real ms. The demo instead keeps
real rates and pass lengths, shortens the gaps, and runs 25 minutes at speed 30. Downlinks are full and uplinks loaded to
about 80%, so the same scenario serves as the agreement test:

| Run | Recall, cluster and simulated | Saved share | Wire bytes |
| --- | --- | --- | --- |
| 32 cores at load 99 | 0.722, 0.715 | 0.884, 0.886 | -0.1% |
| 2 cores, a later revision | 0.720, 0.728 | 0.886, 0.886 | +0.4% |

## Defects that the simulator could not show

**Control starved on a slow link.** With `link_slow` 0.1, a satellite sent no payload for up to the whole pass, while the
simulator started within 1.5 s. The first guess was that the robot, blocked by its window, withheld ACKs; but the
satellite had sent only 12 KB and lost nothing. The cause was `send_fairness(false)`: quinn then continues a partly sent
stream before any of higher priority, so the robot's control messages waited behind its upload.

| Change | First payload on four links, s |
| --- | --- |
| None | 9, 85, 85, never |
| A faster back-off | 9, 84, 49, 52 |
| The same with fairness on | 9, 13, 13, 14 |

**Areas tiled during a pass.** On real watersheds at speed 40, the slowest first payload took 19.8 s and 19.0 s in two
whole runs, and 29.5 s in a shortened one under a profiler, against 5.5 s simulated. Load on the host was the first
guess, but the same contacts were slow each time. Links opened in 10 real ms. The satellite's state machine used 0.08 s
of CPU, but each robot's used 0.27 s, mostly in tiling watersheds on first use.

**Slow reconnection to a restarted satellite.** 157 kills on the demo scenario at speed 25 broke no promise, but the
saved share was 0.68 against 0.84 simulated. A restarted robot had its link back after a median of 0.4 s, and a restarted
satellite after 26 s, which is one real second. The likely cause is the dialer's idle timeout, which has a real-time floor.

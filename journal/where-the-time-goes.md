# Where the time goes

The main job at full size: 400 robots, 60 satellites and 12 stations. Links set its pace, so the table is in the fleet's own time. It is simulated, on release 0.4.0,
for two days of `field` (seed 61 of an independent generator), in one run that kept every promise. The last section has 472 real processes.

    cairn simulate field --trace --timing --output run
    python -m tools.timing.phases field run

## How long it took, and the limit

| | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| The first day's captures are at every station, from the start | 43.3 h | 32.9 h | 1.3 |
| The same, from the end of that day | 1,155 min | 532 min | 2.2 |
| One observation is saved: typical; slowest 1% | 30; 564 min | 14; 76 min | 2.1; 7.4 |
| A hazard reaches a robot within 2 km: typical; slowest 10% | 30; 70 min | 28; 64 min | 1.1 |
| Value that a robot lacks as it enters (1 - entry recall) | 0.167 | 0.022 | 7.6 |

The limit of one observation is its earliest arrival over the contacts that worked, at unlimited capacity, for 400 sampled captures. The limit of a robot's day is the time at which its working
uplinks, at their real rates less 4% for packet headers, could have carried those captures and nothing else, followed by the same earliest arrival. That of recall counts whatever had a route in time.

## Phases

A robot's phase ends with the last of its first day's captures, counted from the end of that day. The long tail, from 90% to the last robot, is about 360 minutes, against 204 at the limit.

| Minutes until | One observation: 50%; 90%; 99% | Limit | All of a robot's: 50%; 90%; last | Limit |
| --- | --- | --- | --- | --- |
| On another node | 22; 229; 551 | 10; 31; 67 | 396; 739; 1147 | 181; 328; 532 |
| At a station | 30; 244; 564 | 14; 33; 76 | 438; 794; 1155 | 181; 328; 532 |
| Saved | 30; 245; 564 | 14; 33; 76 | 440; 794; 1155 | 181; 328; 532 |
| At every station | 30; 245; 564 | 14; 33; 76 | 440; 794; 1155 | 181; 328; 532 |
| Released by its robot | 47; 269; 583 | 16; 50; 87 | 455; 800; 1163 | 183; 332; 532 |

## What the machines did

Over the whole run, which ends 11 hours after the 90% mark. The first four columns divide each link's planned capacity, and the last is a share of the sender's time.

| Planned capacity | New payload | Other bytes | Idle | Lost to faults | Time unlinked |
| --- | --- | --- | --- | --- | --- |
| robot to satellite | 74.4% | 4.0% | 0.9% | 20.7% | 80.8% |
| satellite to robot | 65.2% | 3.7% | 10.4% | 20.7% | 95.6% |
| satellite to station | 8.3% | 0.3% | 76.9% | 14.5% | 85.4% |
| station to satellite | 75.4% | 5.2% | 5.0% | 14.5% | 27.1% |
| station to station | 10.4% | 0.5% | 89.1% | 0.0% | 0.0% |

So a robot sends for 19% of its time, and waits for a working pass for 81%. The state machines compute for 0.001% of a robot's time, 0.004% of a satellite's and 0.05% of a station's
(`--timing`). The simulator has no cost for disks or packets; the real processes below do.

## Why the last were last

| Robots, by their last save | GB captured | GB of uplink | Share never sent | Upload to save, p90 minutes |
| --- | --- | --- | --- | --- |
| The first 90% | 3.998 | 3.716 | 0.000 | 40.258 |
| The last 10% | 4.050 | 3.383 | 0.000 | 50.081 |

It is more work per byte of uplink, and not slower machines or waiting for others. The last robots captured as much as the rest, and faults and the schedule left them 9% less uplink.
Every robot is overloaded: its working uplink is 99% busy, and carries 0.92 of its captures. The backlog leaves by value, so the next day's best captures overtake the first day's worst scans. That is the factor of 2.2, and it is intended.

The recall that is missing has another cause:

| Missed value | Cause |
| --- | --- |
| 0.129 | At a station, and not staged on a satellite in time |
| 0.022 | No route in time |
| 0.012 | The robot's downlink was full |
| 0.003 | Not yet uploaded, or not yet at a station |

After the new relaying and claims (fc9a7578), the same files give the same recall, 0.8335, and saved share, 0.844. That run was not traced.

## 472 real processes

    python -m tools.timing.processes cluster-472 cairn cluster run cluster-472 --speed 8 --payload-scale 0.01 --trace --output run

Release 0.4.0 on one machine of 32 cores, for two hours of `cluster-472` in 15 minutes. Packets and control messages are real and eight times as frequent as in the field, and payloads have a hundredth of their size.
Builds shared the machine, at a load average of 35 to 190, so the run queue is mostly theirs. Cells have the mean and the highest process; a process's threads add up. The rest of the time is spent waiting for a link or a timer.

| Role | Processes | Cores in all | On a core | In a run queue | On disk |
| --- | --- | --- | --- | --- | --- |
| Robot | 400 | 1.50 | 0.4%; 0.6% | 2.3%; 3.5% | 2.3%; 6.0% |
| Satellite | 60 | 0.77 | 1.3%; 4.0% | 7.3%; 28% | 3.0%; 7.5% |
| Station | 12 | 1.88 | 16%; 26% | 78%; 131% | 21%; 25% |

An observation was saved after 17 minutes, and the slowest 1% after 85, against limits of 13 and 37. Half of the robots had their first hour saved 32 minutes after its end, against 16; over a tenth had not by the end of the run.
The slowest 1% of the queries took 35 ms. Control messages took twice the stations' uplink that payloads did, which comes from the scale of 0.01.

The checker failed this run on promise 3, for 18 listed observations that a robot "had not stored". The load had delayed the test's clients by up to 5.3 s, or 42 s of the scenario, and the checker dates a query by its schedule.
The one entry that I traced listed four downloads that ended within 11 s after its scheduled time. I did not trace the others, or repeat the run. The other four promises held.

No question here needed more machines: the whole fleet took under 5 cores. Payloads of full size would need about 800 GB of disk an hour, and so several.

## What follows

- **Machines wait, and the links that matter are full.** Faster code gains no recall at this size. Robots' uplinks are 99% busy and stations' uplinks 94%.
- **The largest gap is what stations stage:** 0.129 of the 0.145 that the schedule allows. No entry used 63% of the staged bytes, or 73% of the downloaded ones. So the gain lies in sending fewer wrong bytes,
  such as relays on a connected ground network, in smaller products such as [terrain tiles](terrain-map.md), and in [chosen plans](../docs/plans.md).
- **A satellite's processor is the exception,** and neither run shows it: with 180 robots at full payload size it takes 1.3 cores, where a flight computer has 0.8.

# Scheduling the simulator

## Problem

Planner work needs the mission's fleet (400 robots, two days, 3 million observations) in under 5 minutes, with the same
result for any thread count. A pass starts with several round trips of 16 ms and ends with a margin of 300 ms for the
last acknowledgement, so radio links need exact event times.

**The first version missed the target:** that run took 22 minutes with 4 threads, 30 minutes of CPU and 6.3 GB, on a machine at a load
average of about 65. The planning estimate, 10 minutes of CPU, was too low by a factor of three.

## Options

Conservative parallel simulation with the true lookahead of 8 ms needs 21 million barriers, and was not built. Running
each connected component on its own thread fails too, because terrestrial links join all stations and, through them,
nearly every busy satellite: that component held 79 to 89% of the work.

So some links must deliver only at the ends of fixed steps. To choose which, a probe timed every node's events in a
single-threaded run, and summed the slowest partition of each step. For hours 2 to 4, with 39.7 s of work in all (one
run, wall clock, busy machine), the critical path in seconds was:

| Step | Stepped between stations | Also between station and satellite | All links stepped |
| --- | --- | --- | --- |
| 0.5 s | **19.6** | 16.8 | 12.9 |
| 1 s | 19.0 | 16.1 | 12.1 |
| 2 s | 18.1 | 15.0 | 11.2 |
| 10 s | 16.8 | 13.4 | 9.8 |

The guess had been that twelve stations, with two thirds of the transfers, would spread well. In fact one group, a
satellite with its robots and a station, is half of the work in a step. Even the coarsest choice gains only a factor of
four, and it would break the timing of passes. The first cell was chosen: it keeps every radio link exact.

## What threads give

400 robots for 4 hours, the five runs side by side on an otherwise idle 32-core machine, three times. Links, outcomes
and answers were identical for all thread counts.

| Threads | Wall s, median (range) | CPU s, median |
| --- | --- | --- |
| 1 | 47.5 (47.3 to 49.2) | 47 |
| 2 | 37.2 (36.9 to 37.3) | 54 |
| 4 | 33.0 (31.9 to 33.4) | 66 |
| 6 | 33.1 (32.4 to 33.1) | 75 |
| 12 | 35.3 (34.3 to 35.4) | 111 |

The default, at first 6, is therefore 4.

## What reduces CPU time

400 robots for 8 hours, one thread, each change alone. These are single runs, made side by side on a busy machine, so a
few percent is noise.

| Change | User s | Decision |
| --- | --- | --- |
| None | 131 | |
| glibc's allocator in place of mimalloc | 186 | mimalloc stays. |
| A step of 1 s between stations | 134 | No gain, although larger batches were expected to give one. |
| 2 s of air time per poll, in place of 1 s | 123 | Not taken: a new, better item would wait twice as long. |
| Fat LTO with one codegen unit | 118 | Not the default: the build took 4 minutes. |
| Run containers in the state machine's set of held aliases | 116 | Same results. It is a change to the state machine, not to the simulator. |

At hour 7, the state machine took 84% of the samples, and link planning alone 30%. An infinitely fast driver would thus
leave over 20 minutes of CPU. Reaching 5 minutes needs cheaper planning, or planning as jobs that run beside the node.

## The second attempt

The state machine's share is in [state-machine-speed.md](state-machine-speed.md). After it, the probe was repeated for hours 4
to 6: of 44 s of work, the critical path was 21.8 s, or 12.1 s if every host ran alone, and 6.4 s without stations' planning.

**Crowded links are stepped in mid-pass.** The first version had refused to step radio links because of the timing at a pass's
two ends. But only the ends need it: in between, offers run 3 s ahead. Only links that overlap 48 others at one node are stepped,
so small fleets, and with them the fault search, stay exact. On 400 robots for 3 hours, side by side on one thread:

| Links | CPU s | Recall | Saved share | Save p50, p99 min | First payload p99 |
| --- | --- | --- | --- | --- | --- |
| Exact | 57 | 0.6256 | 0.8771 | 15.4, 92.6 | 0.97 s |
| Stepped | 45 | 0.6252 | 0.8770 | 15.4, 92.6 | 1.97 s |

The gain on one thread was not expected; a satellite now handles its robots' inputs in two batches a second. A link that becomes
ready in mid-pass starts a second later, which errs against the promise.

**Idle threads poll.** The extra parallelism at first gave nothing, because a step lasts under a millisecond and waking a thread in
a virtual machine costs as much. Wall seconds for 400 robots and 3 hours, three runs each on an idle 32-core machine:

| Version | Threads | Wall s |
| --- | --- | --- |
| First version | 4 | 17.9, 22.1, 22.6 |
| Stepped | 1 | 26.3, 26.6, 32.2 |
| Stepped, sleeping threads | 4 | 15.8, 17.4, 19.7 |
| **Stepped, polling threads** | **4** | **13.6, 14.1, 15.5** |
| The same | 8 | 13.4, 13.9, 16.9 |
| Polling, each node fixed to one thread | 4 | 14.7, 15.3, 15.4 |
| The same | 12 | 12.5, 12.9, 15.0 |

Fixing nodes to threads was expected to gain more than linearly, from warm caches. It did not, and was dropped.

**Staging runs as parallel jobs.** Its share of the wall time in which at most two threads work was 20% at hour 2 before. Afterwards
its serial rest, the merge and the greedy order, had 12% some hours later, and the jobs 8%, so the gain is smaller than hoped. What
remains serial is mostly the one or two satellites over the fleet.

Fat LTO with one codegen unit took 12 hours from 66 to 77 s down to 64 to 65 s, and the build from 2 to 5 minutes. It is still not
the default. Keeping freed memory in the allocator changed nothing.

## The third attempt

`reference` still took 6 to 7 minutes, and `week` 95 on a busy machine. A probe timed every group in every step of hours 3 to 6, on
8 threads of a busy machine. Of 33 s of wall time, with 81 s of work in all:

| Part | Seconds |
| --- | --- |
| The slowest group of each step | 25.2 |
| of which steps over 5 ms: stations planning, and robots starting passes one after another | 9.2 |
| Waking and waiting around that group | 5.2 |
| Exchanging inputs between 400 groups, and regrouping | 2.8 |

Polling had kept idle threads awake, but a thread that waits inside a Rayon loop still sleeps. That probably also hid the gain of
fixing nodes to threads in the second attempt.

| Change | Before | After | Measured on |
| --- | --- | --- | --- |
| A loop that never sleeps, in which a group prefers the thread that ran it last; lone robots in blocks of 32 | 54 and 57 s | 43 s | 6 hours, busy machine |
| Robots start passes in parallel, with that day's [state machine changes](state-machine-speed.md#the-week-and-the-backlog) | 43 s | 31 and 31 s | The same |
| Unconnected components need no common barrier | 27.8, 24.8, 24.3 s | 24.4, 24.0, 22.9 s | 8 hours, idle machine, alternately |

The busy machine could not resolve the last row: it gave 25 and 33 s. The guess for it had been 15%.

Pass starts first ran in parallel only at equal times. That caught the opening of a link, but not the planning after the satellite's
first message, whose length differs by robot. A lookahead of 5 ms, below a radio link's delay, catches both. Spreading the unlinked
robots over an epoch's steps, as filler, made them serial whenever nothing else ran, as in an outage.

Wall seconds for 8 hours on the idle machine, afterwards:

| Build, threads | Wall s | CPU s, median |
| --- | --- | --- |
| 4 | 26.8, 27.8, 25.6 | 105 |
| **8** | **24.4, 24.0, 22.9** | 188 |
| 16 | 26.6, 26.3, 23.1 | 411 |
| 8, thin LTO | 23.4, 24.2, 22.3 | 183 |

The default is now 8, since the later days have more parallel planning. Thin LTO is within the noise, and was not taken.

The whole of `reference` then took 202 to 222 s. `week` took 49 minutes on 6 threads that shared their cores with builds, before the
last row above, and 28.9 minutes on 8 threads of a mostly busy machine after it.

Not built: longer steps, because a round trip above 1.5 s trips the send queue's overtaking limit and would idle links; and a
frontier per group in place of the barrier, because all stations are one step apart, and a plan lasts about fifteen steps.


## Idle threads sleep again

Polling bought wall time with CPU time: eight threads used three times the CPU time of one, which slows everything else on a
shared machine. Idle threads now sleep. To keep wake-ups few, the thread that starts a step wakes one helper, and each helper wakes
the next only if it still finds an unclaimed group after taking its own.

400 robots for 2 hours, optimized dev profile, alternately, on 32 cores at a load average of about 10. `answers.jsonl`,
`outcomes.csv` and `links.csv` were identical.

| Version | Threads | Wall s | CPU s, user and system |
| --- | --- | --- | --- |
| Polling | 8 | 5.1, 5.8, 5.0 | 39.5, 44.6, 38.9 |
| **Sleeping** | **8** | **5.9, 7.1, 5.8** | **23.1, 27.0, 22.9** |
| Sleeping | 4 | 6.7 | 18.9 |
| Either | 1 | 12.7 | 12.7 |

The price is 17% more wall time. The chain of helpers was not measured apart from sleeping. The remaining excess over one thread
was not profiled; Rayon yields a few dozen times before it sleeps, and groups move between cores.

## No barrier, and fixed threads

Six hours of `reference` took 105 s and 368 CPU s on eight threads, and 101 s and 275 on four. The work inside the groups grew with the threads, so we
guessed, for the third time, that groups lose their caches when they move. In the design that we built, a group starts its next step as soon as its neighbours have
finished theirs, and stays with one thread unless another has been idle for 0.3 ms. Its files were identical to the barrier's. Three hours, with both versions at the same time:

| Threads | Barrier: wall s, CPU s | No barrier |
| --- | --- | --- |
| 1 | 85, 85 and 90, 89 | 83, 83, twice. A robot or satellite then runs two steps in a row. |
| 4, with longer sleeps | 39, 111 | 42, 118 |
| 4, any idle thread takes any group | 36, 103 | 33, 105 |
| 8, on a busy machine | 95, 164 | 89, 212 |

Pinning threads to cores, and polling in place of sleeping, changed the wall time by less than the noise. One run hung, probably because a thread that waited for a plan's parallel
jobs entered the loop of steps on top of them. We dropped the design. Its one clear part stays: a host without links runs ahead to its next contact.

The limit is the critical path. On one thread, the slowest group of each step adds up to a third of the work. Half of that is a station with the satellite that it receives from, which forwards to
eleven others, and a third is a satellite with the robots whose passes start or end. So three threads reach nearly all that eight can.

Groups had started in the order of their links, so that station was often claimed last. They now start by their recent duration, and the calling thread takes the longest: 3 to 6% less
wall time in each of seven pairs. Limiting the helpers to the ratio of all work to the longest group changed nothing.

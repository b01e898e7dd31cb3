# Recording a run

## Problem

The simulator and the cluster must produce the same figures and verdicts, also without a trace. Two days of the full
fleet make about 55 million stored copies, and a week about 200 million. The whole simulation has to fit in 16 GB.

## Options

| Option | Cost for a week | Outcome |
| --- | --- | --- |
| Keep every transfer, and derive everything afterwards | 48 bytes each in memory, about 10 GB; 71 bytes each as CSV (measured on a 40-robot trace), about 14 GB | Only with `--trace` |
| A binary log of all facts in each run directory, replayed by `cairn check` | Estimated at 8 GB of disk per run | Not built |
| Running totals per observation only | A few hundred MB | Not built: it cannot say who held an observation when it was saved (promise 5), or what a sender held when a link opened (promise 4) |
| Per node, an append-only list of 8-byte store events, and totals per link | Measured below | Chosen |

Recording a store event is one push to a vector that the node owns, so nodes record in parallel. After the run, each
list is sorted by observation and replayed into periods of holding; facts may therefore arrive in any order. Send order is
reduced as it happens: a stack of the departures that rank below all later ones gives the latest lower-ranked departure
in amortized constant time, and only the worst case per link is kept.

The price of 8 bytes is two limits: 46 days at millisecond resolution, and 268 million observations. The run directory
holds copies only for observations that were late or lost, so `copies.csv.gz` of a run without either is 58 bytes.
`cairn check` trusts that selection, and the `ready_s` that was derived from the full history.

## Measurements

Synthetic histories with 18 copies per observation, on generated scenarios of 400 robots. Single runs of a release
build, on 32 cores with a load average near 80 from other work, so wall times are upper bounds.

| | 3.0 million observations, 55 million copies | 10.6 million, 192 million |
| --- | --- | --- |
| Load the scenario (216 MB, 762 MB) | 1.4 s | 3.9 s |
| Record | 3.0 s | 5.4 s |
| Reduce to a run | 5.1 s | 12.7 s |
| Figures and verdicts | 1.6 s | 6.8 s |
| Write | 1.0 s | 1.6 s |
| Total CPU time | 43 s | 154 s |
| Peak memory | 1.6 GB | 4.9 GB |

The worst case that we found is a history in which no link carries payload, because every pair of stations must then be
compared in full: 43 s to reduce and 6.3 GB for the week.

## Evaluating long runs

The ceilings and causes of `recall-analysis.md` came after those measurements, and had only been timed on runs without an
outage. To time the evaluation alone, we saved the history of `reference` (seed 21) to a file. For `backlog` we used its
scenario with an empty history, which has the real routes, entries and coverage but no copies to sort.

| `backlog`, CPU seconds, one run each | Coverage | Ready times | Analysis | Figures |
| --- | --- | --- | --- | --- |
| Before | 41 | 81 | Over 640, stopped | |
| Route searches queue only improvements, and stop at a node's first contact; one coverage for ready times and analysis; small discs around the cells exclude candidates | 22 | 82 | 93 | 48 |
| Each area has a contiguous copy of its observation rows (300 MB more) | 23 | 13 | 59 | 25 |

Three quarters of the first profile was the route search. It widens its horizon until every station is reached, so during
an outage each entry searched back to the start of the run, with every contact in the heap. An outage in mid-run still costs
its length per entry. We expected the ready times to be bound by their binary searches; they were bound by cache misses on
the scenario's rows. A robot's whole backlog was also tried against each full satellite; that was found by reading, and
its gain was not measured.

On `reference`, three alternating runs on 4 threads went from 15.4 to 17.8 s to 12.0 to 13.1 s, with the same results. Sorting
each node's events is now the largest part, at 3.2 s. Each entry still reads its area's whole history, which is quadratic
in the length of a run; at eight days that is under 90 CPU seconds, so it stays.

## Agreement with a second implementation

A separate scorer in Python, which rounds to four decimals, gave every figure within 0.00005 of `report.json` on: a
five-node scenario, simulated and on real processes; 40 simulated robots for a day; two simulations with faults; and
random answers and outcomes for the 3.0-million-observation scenario (1,554 entries). On the last, `cairn check` took
4.1 s and the Python scorer 35 s.

## Reading tables

The reader cuts the decoded stream into 1 MiB blocks at line ends outside quotes, and parses 32 blocks in parallel.
Re-saving the scenario files in about 390 other spellings found one silent misreading: in a semicolon-separated file,
`3.600` seconds became 3.6. A number with one mark and three digits after it is now refused if the separator suggests a
digit group and both readings are in range, so a latitude of `68.005` still loads.

# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. An entry describes the code
at its own commits; the [manual](../README.md#manual) describes the present.

## Structure

- [The core as roles and services](core-structure.md)
- [The daemon's threads and memory](daemon.md)
- [The speed of the state machine](state-machine-speed.md)
- [The planner's cost](planner-cost.md)
- [The cost of the whole fleet](fleet-cost.md)
- [The memory of long runs, and the cost of a backlog](backlog-cost.md)
- [The cost of a transfer](transfer-cost.md)
- [Header, envelope and frame](observation-formats.md)
- [The time of a CI run](test-time.md)

## Custody and clocks

- [Custody, leases and incarnations](custody.md). Partly superseded by [incarnations](incarnations.md), [stream-retirement](stream-retirement.md).
- [Bounded incarnation records, and receipts that a rollback voids](incarnations.md)
- [Ordering a station's records without a clock](record-order.md)
- [Retiring streams](stream-retirement.md)
- [Whose clock may change an observation's age](clocks.md)
- [State that a change leaves stale](derived-state.md)

## Storage

- [Segments for every role, and one sync per group](store-layout.md). Partly superseded by [recovery-and-repair](recovery-and-repair.md).
- [Recovery frees only what it can explain](recovery-and-repair.md)
- [A station with 10 million observations](large-archive.md)
- [Packs in an object store](object-storage.md)
- [When a pack may be trusted](pack-verification.md)

## Answers and the API

- [What a query lists, and how fast](query-ranking.md). Partly superseded by [footprints](footprints.md).
- [Overlapping the stages of a query, and a robot's memory](query-stages.md)
- [Distinct kinds, exact footprints, corrections and watches](footprints.md)
- [Headers ahead of payloads](header-exchange.md). Partly superseded by the next two.
- [One robot's flood, corrections and old hazards](header-fairness.md)
- [Compact headers](compact-headers.md)
- [Control bytes per pass](control-bytes.md)
- [What the fleet has, and estimated recall](known-coverage.md)
- [What the next pass adds, and captures that are not known yet](intent-progress.md)
- [Footprints decide: redundancy, shares, repeats and wide footprints](ground-cover.md)
- [Watches that equal a new query](watches.md)
- [The check of an answer, and the ROS 2 package](navigation-clients.md)
- [Payloads that add no value, and the area that a robot is in](payload-requests.md)
- [Decisions in the HTTP API](http-api.md)
- [Close the connection that uses its share least](slow-clients.md)
- [Export and STAC](archive-access.md)

## The planner

- [The planner](planner.md). Partly superseded by [satellite-placement](satellite-placement.md), [demand-prediction](demand-prediction.md), [download-prices](download-prices.md), [neighbor-copies](neighbor-copies.md).
- [What a station loads onto a satellite](satellite-placement.md)
- [Predicting entries](demand-prediction.md), and [where recall still had headroom](recall-headroom.md)
- [Prices for downloads and air time](download-prices.md)
- [Robots as each other's cache](neighbor-copies.md)
- [Choosing the passes](plan-choice.md)
- [Day plans, and whether to wait](day-plans.md)
- [Unused download budget](budget-surplus.md)
- [Ceilings and causes of missed value](recall-analysis.md)

## Links and replication

- [Transport: pacing, back-off and dialing](transport.md). Partly superseded by [rate-estimation](rate-estimation.md).
- [Finding a link's rate when the plan is wrong](rate-estimation.md)
- [Finding peers that the plan does not announce](discovery.md)
- [One scheduler per link](link-scheduler.md)
- [The start of a crowded pass](crowded-passes.md)
- [Many robots on one radio channel](shared-radio.md)
- [Saving for a robot whose satellite radio has failed](stranded-robots.md)
- [Replication without terrestrial links](relay.md)
- [Which needed copies a full store keeps](relay-eviction.md)
- [Backpressure from terrestrial links](backpressure.md)
- [Receipts for a satellite that is short of space](expedited-receipts.md)

## Operations

- [The manifest and plans as self-contained pages](manifest-and-plans.md). Partly superseded by [operator-mistakes](operator-mistakes.md).
- [Operators' mistakes](operator-mistakes.md)
- [Revising a contact plan](plan-revision.md)
- [Watching a fleet from its stations](monitoring.md)
- [The dashboard](dashboard.md)

## Testing, measurement and the rest

- [The independent audit](audit.md)
- [The baseline](baseline.md)
- [The benchmarks as of release 0.2.0](benchmarks-0.2.0.md)
- [Measuring release 0.3.0, and its open failures](measurements-0.3.0.md)
- [Catching a sender that never sends](ready-times.md)
- [The cluster launcher, and what real processes showed](cluster-launcher.md)
- [The fault search](fault-search.md)
- [The link emulator](link-emulator.md)
- [A cluster on several hosts](multi-host-cluster.md)
- [Checking the promises](promise-checker.md)
- [Fault tests on real processes](real-process-fault-tests.md)
- [Recording a run](run-history.md)
- [Generated scenarios that have something to score](scenario-generator.md)
- [Modelling links without packets](simulator-links.md)
- [Scheduling the simulator](simulator-scheduling.md)

# Journal

One entry per design decision or [bug](#bugs): the problem, the options with their numbers, and what failed. An entry describes the code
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
- [Debian packages, and a release that fails if it is incomplete](packages.md)

## Custody and clocks

- [Custody, leases and incarnations](custody.md). Partly superseded by [incarnations](incarnations.md), [stream-retirement](stream-retirement.md).
- [Bounded incarnation records, and receipts that a rollback voids](incarnations.md)
- [Sets and custody for last copies, in place of dates and shares](last-copies-in-custody.md)
- [Backup copies: the last running stations kept their archive to themselves](backup-copies.md)
- [A satellite refills a wiped station oldest first, whatever the number of copies](sole-copy-at-a-station-regression.md)
- [Ordering a station's records without a clock](record-order.md)
- [Retiring streams](stream-retirement.md)
- [Whose clock may change an observation's age](clocks.md)
- [State that a change leaves stale](derived-state.md)
- [What the protection of last copies costs in 0.6.0](last-copies-cost.md)

## Storage

- [Segments for every role, and one sync per group](store-layout.md). Partly superseded by [recovery-and-repair](recovery-and-repair.md).
- [Recovery frees only what it can explain](recovery-and-repair.md)
- [A station with 10 million observations](large-archive.md)
- [Packs in an object store](object-storage.md)
- [When a pack may be trusted](pack-verification.md)
- [The page cache is no evidence of what the disk holds](page-cache-evidence.md)
- [The operator confirms an archive's directory](archive-confirmation.md)
- [Two limits of storage: a confirmed mount point, and corruption before a read](hidden-copies-and-silent-corruption.md)

## Answers and the API

- [Terrain tiles and the map](terrain-map.md)
- [What a query lists, and how fast](query-ranking.md). Partly superseded by [footprints](footprints.md).
- [Overlapping the stages of a query, and a robot's memory](query-stages.md)
- [A limited query of a long history: runs and the pruner](query-runs.md)
- [Corrections, wide footprints and threads in a query of runs](query-links-and-wide-entries.md)
- [The critical path of a query](query-critical-path.md)
- [Rebuilding a station's index in the background](background-rebuild.md)
- [Distinct kinds, exact footprints, corrections and watches](footprints.md)
- [Headers ahead of payloads](header-exchange.md). Partly superseded by the next two.
- [One robot's flood, corrections and old hazards](header-fairness.md)
- [Claims through the horizon of all stations but one](claim-horizons.md). Partly superseded by [claims-without-guesses](claims-without-guesses.md).
- [Claims during an upgrade from 0.4.0](claims-beside-previous-release.md). Superseded by [claims-without-guesses](claims-without-guesses.md).
- [Compact headers](compact-headers.md)
- [One robot's flood failed checks 3 km away](located-gaps.md)
- [A season of history](history-by-holdings.md)
- [A start replayed every capture through the choice model](start-replays-recent-track.md)
- [A station declines no header](station-declines-no-header.md)
- [Retracted pending headers on every role](retracted-headers-on-every-role.md)
- [Control bytes per pass](control-bytes.md)
- [What the fleet has, and estimated recall](known-coverage.md)
- [What the next pass adds, and captures that are not known yet](intent-progress.md)
- [Footprints decide: redundancy, shares, repeats and wide footprints](ground-cover.md)
- [Watches that equal a new query](watches.md)
- [The check of an answer, and the ROS 2 package](navigation-clients.md)
- [One process publishes the ROS mask, under a lease](ros-mask-server.md)
- [What stays open when the ROS bridge's check fails](ros-retreat.md). Partly superseded by [ros-track-needs-a-departure](ros-track-needs-a-departure.md).
- [The georeference of stored ROS messages](ros-georeference.md)
- [The ROS terrain grid takes its validity from the keepout mask](ros-terrain-grid.md)
- [Turning sensor files into observations](ingest.md)
- [Payloads that add no value, and the area that a robot is in](payload-requests.md)
- [Decisions in the HTTP API](http-api.md)
- [Close the connection that uses its share least](slow-clients.md)
- [Export and STAC](archive-access.md)
- [Alerts use the robots' releases and Prometheus's clock](alerts-use-releases-and-prometheus-clock.md)
- [Claims without guesses: snapshots, admission and settled revocations](claims-without-guesses.md)
- [What true claims cost at full size](claims-at-full-size.md)
- [When the tiles know all of a cell](map-coverage.md)
- [What is current follows from the file and the node](ingest-reconciliation.md)
- [What makes new content a correction](ingest-capture-identity.md)
- [The ROS track grows on unverified ground only after a departure](ros-track-needs-a-departure.md)

## The planner

- [The planner](planner.md). Partly superseded by [satellite-placement](satellite-placement.md), [demand-prediction](demand-prediction.md), [download-prices](download-prices.md), [neighbor-copies](neighbor-copies.md).
- [What a station loads onto a satellite](satellite-placement.md)
- [Predicting entries](demand-prediction.md), and [where recall still had headroom](recall-headroom.md)
- [Stating a beam, emulating it, and checking a run under it](beam-plan-and-checks.md)
- [Choosing the passes under beams](beam-plan-choice.md)
- [Keeping and checking the order of a beam](beam-order.md)
- [Where recall goes under a beam, and planning for the whole group](beam-joint-plans.md)
- [One scheduler per beam](beam-scheduler.md), and [multicast](multicast.md), and [multicast in the daemon](multicast-daemon.md)
- [Prices for downloads and air time](download-prices.md)
- [Robots as each other's cache](neighbor-copies.md)
- [Delivering scans by their footprints, and listing the missing ones](scans-by-footprint.md)
- [A route's map before the payloads of its hazards](map-before-hazard-payloads.md)
- [Choosing the passes](plan-choice.md)
- [Day plans, and whether to wait](day-plans.md)
- [Unused download budget](budget-surplus.md)
- [Ceilings and causes of missed value](recall-analysis.md)

## Links and replication

- [Transport: pacing, back-off and dialing](transport.md). Partly superseded by [rate-estimation](rate-estimation.md).
- [Finding a link's rate when the plan is wrong](rate-estimation.md)
- [Finding peers that the plan does not announce](discovery.md)
- [Deleting the header and link code for releases before 0.4.0](links-before-0.4.0.md)
- [One scheduler per link](link-scheduler.md)
- [The start of a crowded pass](crowded-passes.md)
- [One packet loop for all links](packet-loop.md)
- [A saturated satellite](saturated-satellite.md)
- [The daemon's beam, and the ACKs of uploads](beam-acknowledgements.md)
- [Many robots on one radio channel](shared-radio.md)
- [Saving for a robot whose satellite radio has failed](stranded-robots.md)
- [Replication without terrestrial links](relay.md)
- [Relaying on a connected ground network](ground-network.md)
- [Rule B while a station is cut off](cut-station-checker.md)
- [Deliveries over crosslinks](crosslinks.md)
- [Which needed copies a full store keeps](relay-eviction.md)
- [Backpressure from terrestrial links](backpressure.md)
- [Receipts for a satellite that is short of space](expedited-receipts.md)
- [Refusing peers of 0.4.0](refusing-old-peers.md)

## Operations

- [The manifest and plans as self-contained pages](manifest-and-plans.md). Partly superseded by [operator-mistakes](operator-mistakes.md).
- [A signed root lists the manifest's pages](manifest-root.md)
- [A signing key that the root key can replace](signing-key.md)
- [A new fleet succeeds one whose root key has leaked](successor-fleet.md)
- [One key in two processes](concurrent-runs.md)
- [A node that is limited to its planned contacts](planned-contacts-only.md)
- [A claim counts only under the manifest that it was made under](claims-need-their-manifest.md)
- [Every page that changes the manifest is relayed](manifest-as-function-of-pages.md)
- [Operators' mistakes](operator-mistakes.md)
- [Revising a contact plan](plan-revision.md)
- [Watching a fleet from its stations](monitoring.md)
- [The dashboard](dashboard.md)
- [Entry recall in the field](entry-recall-in-the-field.md)
- [Four recorded limits of manifests, tried again](manifest-limits-review.md)

## Testing, measurement and the rest

- [Where the time goes](where-the-time-goes.md)
- [The recall gate](recall-gate.md)
- [The independent audit](audit.md)
- [The checks that were loosened, judged again](loosened-checks.md)
- [The baseline](baseline.md)
- [The benchmarks as of release 0.2.0](benchmarks-0.2.0.md)
- [Measuring release 0.3.0, and its open failures](measurements-0.3.0.md)
- [Catching a sender that never sends](ready-times.md)
- [The cluster launcher, and what real processes showed](cluster-launcher.md)
- [The fault search](fault-search.md)
- [The link emulator](link-emulator.md)
- [A cluster on several hosts](multi-host-cluster.md)
- [1,000 processes against the simulator](thousand-processes.md)
- [Checking the promises](promise-checker.md)
- [Fault tests on real processes](real-process-fault-tests.md)
- [Seven races in the tests of real processes](intermittent-tests.md)
- [Recording a run](run-history.md)
- [Generated scenarios that have something to score](scenario-generator.md)
- [Modelling links without packets](simulator-links.md)
- [Scheduling the simulator](simulator-scheduling.md)
- [Tests of real processes share a budget of cores, and hold their ports](core-budget-for-tests.md)
- [Loosened checks and unexplained failures, before 0.6.0](open-checks-and-failures.md)
- [The checker asserts the invariant of claims](invariant-of-claims-in-the-checker.md)
- [Planted defects show three checks that had become too loose](planted-defects-in-the-checks.md)

## Bugs

Each says who found it, how it showed, its cause, its fix and its test. The testers, reviewers and developers are models.

- [Abandoned dials jammed a slow link for good](abandoned-dials-jam-slow-link.md)
- [An abandoned enrolment of 0.3.0 locked out a published robot](abandoned-enrolment-displaces-published-node.md)
- [An abandoned request replaced the intent that followed it](abandoned-write-replaces-later-one.md)
- [An accelerated cluster of 100 robots missed the 20 s](accelerated-cluster-misses-first-payloads.md)
- [ACKs filled the download's share of a slowed half-duplex link](acks-fill-half-duplex-share.md)
- [An archive's outage outlasted its cause by up to 10 s](archive-outage-outlasts-cause.md)
- [A payload that arrived during a request got 503](arriving-payload-gets-503.md)
- [The audit's wrong excuses, and its short run](audit-excuses.md)
- [An old backup hid the number of a readmission](backup-hides-readmission.md)
- [A revocation from a backup reverted the areas](backup-reverts-areas.md)
- [Benchmarks of 0.3.0 and 0.4.0](benchmarks-0.3.0.md)
- [The edge of a block opened a part of a lake](block-edge-opens-lake.md)
- [A box that ended at the antimeridian missed positions on it](box-misses-antimeridian-position.md)
- [A clock that stepped forward and back cost the rest of a pass](brief-clock-step-idles-pass.md)
- [A download budget held back a payload that an intent named](budget-blocks-named-payload.md)
- [Receipts did not cross a robot with a download budget](budget-stops-relayed-receipts.md)
- [A download that a put had cancelled never returned on that link](cancelled-download-never-repeats.md)
- [A capture displaced the second copy of an observation that one station held](capture-displaces-second-copy.md)
- [A capture or an upload evicted a possible last copy](capture-evicts-last-copy.md)
- [What captures had evicted was downloaded in every cycle, or never again](captures-evict-intents-payloads.md)
- [A carrier did not upload a handover on a link that was already open](carrier-leaves-open-uplink-idle.md)
- [A restarted station never compared through robots or a restarting satellite](carriers-drop-summaries.md)
- [A case raced the expiry of headers](case-races-header-expiry.md)
- [A station stayed `catching_up`, and named nobody](catching-up-names-nobody.md)
- [A certificate with a byte order mark was called a wrong pair](certificate-with-byte-order-mark.md)
- [A check passed without a hazard that was twice as old as `max_age_s`](check-ignores-complete-delay.md)
- [`node --check` refused a full robot that could start](check-refuses-full-robot.md)
- [The checker demanded what no node could have done](checker-judges-in-hindsight.md)
- [One condition for a claim of completeness](claim-condition.md)
- [A claim arrived before a redrawn area, or a kind that became distinct](claim-outruns-areas-and-kinds.md)
- [Checks passed without a hazard that a known manifest restored](claim-outruns-missing-page.md)
- [A claim arrived before the retraction of an id](claim-outruns-retracted-id.md)
- [Claims that travelled ahead of their manifest](claims-ahead-of-manifest.md)
- [Two more ways in which a claim omits a hazard, and why they stay](claims-omit-voided-hazard.md)
- [Seven bugs in the new rules of claims](claims-second-test.md)
- [A clash of enrolments withheld an unrelated retraction](clash-withholds-retraction.md)
- [The Rust client skipped a certificate that the node had read](client-skips-certificate-with-byte-order-mark.md)
- [Clients gave up before their timeouts](clients-give-up-early.md)
- [A corrected clock confirmed an intent that no station had heard of](clock-correction-confirms-intent.md)
- [A step back of the clock extended a dead satellite's lease](clock-step-extends-renewed-lease.md)
- [A step of the holder's clock made it forget a station's loss](clock-step-forgets-station-loss.md)
- [The correction of a clock renewed the download budget](clock-step-renews-budget.md)
- [Tiles of clouds missed a quarter of the steep cells, and coarse tiles hid finer ones](cloud-slopes-miss-steep-cells.md)
- [A cluster's report blamed the forecasts](cluster-report-blames-forecasts.md)
- [A test of the cluster read a disk while a fault replaced it](cluster-test-races-rollback.md)
- [Losses in percent were read as shares, and similar columns were ignored](column-name-is-misread.md)
- [A row that was commented out enrolled a node](comment-row-enrols-node.md)
- [A restarted station never compared through a robot with a budget or short passes](comparison-stops-at-limited-robot.md)
- [A carrier that could not deliver kept an upload for ever](confirmation-is-not-progress.md)
- [A copied archive gave only some pages of its manifest](copied-archive-gives-partial-manifest.md)
- [The original of a moved directory hid puts beneath the mount](copied-directory-hides-puts.md)
- [A power loss soon after an installation or a restore emptied the node's files](copied-files-are-not-synced.md)
- [A corrected clock made a linked node look silent](corrected-clock-makes-node-look-silent.md)
- [After a step back of its clock, a sender resent nothing on a lasting link](corrected-clock-stops-resends.md)
- [A corrected scan hid a valid one, and counted as coverage](corrected-scan-hides-valid-scan.md)
- [A claim about hazards did not cover their corrections of other kinds](correction-of-other-kind-escapes-claim.md)
- [A correction of a kind that the manifest lacked left no mark](correction-of-unknown-kind-leaves-no-mark.md)
- [One corrupt payload fails a station's own checks on all ground (open)](corrupt-payload-fails-station-checks.md)
- [A corrupt payload left a claim of history without its hazard](corrupt-payload-leaves-no-gap.md)
- [An upload that a satellite found corrupt was not repeated on the open link](corrupt-upload-waits-for-next-link.md)
- [Coverage counted no hazard while the answer listed one](coverage-omits-listed-hazard.md)
- [An area with hazards was grey, as if never observed](coverage-omits-pending-hazards.md)
- [A stray quote or a digit group changed a plan without a word](csv-misread-silently.md)
- [A cut-off station with the most observations raised a false alert](cut-off-leader-raises-nothing-saved.md)
- [A deleted pack, or damage before a restart, raised no alert](damage-raises-no-alert.md)
- [The first download of a damaged local copy got 404, although its pack was intact](damaged-local-copy-gives-404.md)
- [Two damaged packs restarted a station for ever](damaged-packs-restart-station.md)
- [The map's buttons covered hazards](dashboard-buttons-cover-hazards.md)
- [The dashboard drew a grown hazard like a withdrawn one](dashboard-correction-looks-withdrawn.md)
- [A slow download from the dashboard failed after a minute](dashboard-download-timeout.md)
- [The dashboard drew a retracted withdrawal over its hazard](dashboard-draws-retracted-link.md)
- [The dashboard showed a frozen answer as current](dashboard-frozen-after-pause.md)
- [After a reset of the clock, the dashboard showed an old claim as new](dashboard-future-claim-looks-fresh.md)
- [A pending hazard around the whole view left the map clear](dashboard-hides-enclosing-hazard.md)
- [Markers and names covered small hazards](dashboard-hides-small-hazards.md)
- [The dashboard omitted hazards without a word](dashboard-ignores-truncation.md)
- [An open dashboard kept a part of the new areas for good](dashboard-keeps-old-areas.md)
- [Parts of the dashboard outlived their answer](dashboard-keeps-old-shapes.md)
- [Hazards far from the survey vanished at the highest zoom](dashboard-loses-distant-hazards.md)
- [Discs were too narrow far from the survey's mean latitude](dashboard-narrow-discs.md)
- ["Next pass" on a satellite or robot ignored other contacts](dashboard-next-pass.md)
- [The dashboard misstated missing bytes and a coming plan](dashboard-overstates.md)
- [A narrow pending line looked as if it were on board](dashboard-pending-line.md)
- [One property reversed the digits of the next](dashboard-reverses-properties.md)
- [The dashboard rounded large integers in properties](dashboard-rounds-properties.md)
- [Ground outside a searched view looked clear](dashboard-unsearched-ground-looks-clear.md)
- [A station awaited a payload, and did not name its holder](dead-holder-is-not-named.md)
- [Small satellites served no intent while a station stayed dead](dead-station-starves-intents.md)
- [A stop forgot `declare-lost`](declared-loss-is-forgotten.md)
- [A table that had been full declined the older hazards of later intents](declined-headers-outlast-intent.md)
- [A robot with free space declined all that a pass offered](declines-idle-pass.md)
- [Deferred deletions stopped a full satellite's uploads in an accelerated cluster](deferred-deletions-stop-uploads.md)
- [A polygon without area was empty in GeoParquet](degenerate-footprint-in-geoparquet.md)
- [A dialer closed a slow link whose confirmation was on its way](dialer-drops-slow-handshake.md)
- [A robot that had lost its index could not be revoked](displaced-robot-cannot-be-revoked.md)
- [A distant correction left no mark](distant-correction-leaves-no-mark.md)
- [A docked robot never repaired the station that it had supplied](docked-robot-does-not-repair-station.md)
- [Intact packed copies that were never used again](dropped-packs.md)
- [After a failed check, the earlier map still said that it was verified](earlier-map-stays-verified.md)
- [An upgraded robot evicted last copies after a revocation with an early cutoff](early-cutoff-exposes-last-copies.md)
- [An intent for a named area left out the hazards at its edge](edge-of-named-area-is-not-served.md)
- [Two manifests with one number never met](equal-manifest-numbers.md)
- [Equal values hid the newest scan](equal-values-hide-newest-scan.md)
- [A mark seemed lost among 2,000 evicted corrections](evicted-mark-is-missing-after-repeat.md)
- [An eviction cut a download short](eviction-cuts-download-short.md)
- [Evictions overtook the news of a loss in five ways](eviction-overtakes-news.md)
- [A robot evicted a last copy while the news of its loss was on the link](eviction-precedes-announced-loss.md)
- [The examples said "enter", and then listed only some hazards](example-omits-hazards.md)
- [A robot above its capacity evicted a copy at risk](excess-evicts-copy-at-risk.md)
- [An expired row of next week's plan ended a running link](expired-row-ends-link.md)
- [An export's cursor repeated rows after `--until` had moved back](export-cursor-repeats-rows.md)
- [An export's cursor skipped the captures after `--until`](export-cursor-skips-captures-after-until.md)
- [An export until a date left out that day](export-omits-last-day.md)
- [An export listed a repaired observation twice](export-repeats-repaired-payload.md)
- [A media type moved an export's columns in a spreadsheet](export-splits-at-semicolon.md)
- [One corrupt payload cost a whole export](export-stops-at-corrupt-payload.md)
- [One payload with status 503 cost a whole export](export-stops-at-unavailable-payload.md)
- [Exports showed a thief's observations as trusted](export-trusts-revoked-robot.md)
- [A failed mark of custody was never repeated](failed-custody-mark-is-not-repeated.md)
- [A failed stat or read of an intact index discarded the control records](failed-read-discards-control-records.md)
- [One failed scrape restarted an alert's three hours](failed-scrape-restarts-alert.md)
- [A station whose writes fail hides those behind it from relaying](failed-writes-block-relaying.md)
- [A station whose writes failed was sent the same payloads at the full rate](failed-writes-draw-full-rate.md)
- [A station whose reads failed hid the stations behind it](failing-reads-hide-stations.md)
- [A file that was falsely reported as absent was overwritten](false-enoent-overwrites-records.md)
- [A clock that was ahead made a station's late state count as recent](fast-clock-freshens-late-state.md)
- [A start with a fast clock put `complete_since` weeks ahead](fast-clock-postdates-omission.md)
- [A clock that was slightly ahead skipped the last upload of a pass](fast-clock-skips-last-upload.md)
- [Faults and visits above a sorted header vanished](faults-above-header-are-dropped.md)
- [A robot whose disk other files had filled raised no alert](filled-disk-raises-no-alert.md)
- [A lake that a raster had filled in was passable](filled-lake-is-passable.md)
- [A finished repair stayed on the disk, and made a rebuild a loss](finished-repair-stays-on-disk.md)
- [A station's worthless offer displaced a better load](first-offer-displaces-better-load.md)
- [On the slowest links, the first payload could lose a race against bulk messages](first-payload-waits-behind-bulk-packet.md)
- [A station that was cut off at a fleet's start repaired a lost holder](first-start-looks-like-separation.md)
- [Brief outages voided all receipts, and kept a station from signing](flapping-archive-stops-receipts.md)
- [A file server's own directory kept a station catching up](foreign-entry-prolongs-catching-up.md)
- [Text after a semicolon in an export became a formula](formula-after-semicolon.md)
- [A full archive kept a restarted station catching up](full-archive-prolongs-catching-up.md)
- [A node could not start on a full Btrfs, or rebuild its index on a full disk](full-disk-prevents-start.md)
- [A robot said that it was full after its backlog was saved](full-flag-outlasts-backlog.md)
- [A full robot could not migrate its index](full-robot-cannot-upgrade.md)
- [A full robot of 0.1.0 did not upgrade by itself](full-robot-of-first-release-cannot-upgrade.md)
- [A full robot downloaded the same large payloads in every pass](full-robot-repeats-large-downloads.md)
- [A full satellite refused or evicted the payloads that an intent names](full-satellite-delays-named-payloads.md)
- [A full satellite forgot that it had deleted a hazard's header](full-satellite-drops-pending-hazard.md)
- [A station with a full table claimed a history without a hazard that it had declined](full-station-declines-pending-hazard.md)
- [A full station lacked history although it had every header](full-station-lacks-history.md)
- [A station that stayed full stopped robots, in two ways](full-station-lacks-history.md)
- [Some observations never reached a station while another stayed full](full-station-starves-relays.md)
- [A station with a full table claimed a history that it had deleted](full-station-table-hides-pending-hazard.md)
- [A full table stored headers that its next write deleted](full-table-flips-headers.md)
- [A correction that is dated in the future hid a hazard](future-correction-hides-hazard.md)
- [GDAL dropped corrections, failed on nested properties, and got status 401](gdal-drops-members-and-rows.md)
- [Ground without a cell centre had full recall, and its intent was never served](ground-without-cell-centre.md)
- [A stored group of headers kept its old index of a kind](group-keeps-kind-index.md)
- [Digit groups in times made a plan of passes under a second](grouped-times-shrink-plan.md)
- [A link of a week was signed for ten minutes](grouped-times-without-other-sign.md)
- [A claim of history skipped the old members of a grown block](grown-block-escapes-history.md)
- [A wiped station counted as repaired on guessed evidence](guessed-repairs.md)
- [The handshake jammed a pass that was far slower than published](handshake-jams-slow-pass.md)
- [New headers displaced payloads that a query had just listed](headers-displace-listed-payloads.md)
- [New headers took a robot with a full cache over its quota](headers-exceed-quota.md)
- [A coarse tile opened ground that a hidden fine tile shows as steep](hidden-tiles-open-steep-ground.md)
- [Later intents kept the next valley's old hazards away](history-limit-starves-intent.md)
- [Dropped idle connections failed requests to the object store](idle-connections-exhaust-retries.md)
- [Import and export succeeded without the data](import-and-export-succeed-without-data.md)
- [Import succeeded without an unmounted disk, and without known losses](import-ignores-absent-disk-and-known-losses.md)
- [Import succeeded without a damaged manifest](import-ignores-damaged-manifest.md)
- [An import took a diverged manifest for an older one](import-ignores-diverged-manifest.md)
- [Without an index, an import did not ask for a station's archive](import-omits-packs-without-index.md)
- [An import read the station's own store in place of the old disk](import-reads-stations-own-directory.md)
- [An import failed for a record that its source had replaced](import-reports-replaced-record.md)
- [An import put a revoked thief's withdrawals back in force](import-revives-stolen-robot.md)
- [An import reported an intact payload as unreadable](import-skips-arriving-payload.md)
- [An import into a revoked station, or of data beside packs, fell short](import-succeeds-without-effect.md)
- [An import trusted the index of an interrupted copy](import-trusts-interrupted-copy.md)
- [An import trusted an outdated index over zeroed segments](import-trusts-outdated-index.md)
- [A read error during a statement discarded the control records](index-read-error-counts-as-damage.md)
- [`half_life_s = inf` stopped `plan publish`](infinite-half-life.md)
- [Ingest applied options and gaps that were meant for other files](ingest-applies-other-files-options.md)
- [A copy, or a former name, hid a correction](ingest-copy-hides-correction.md)
- [A correction left the wrong observation current](ingest-correction-leaves-wrong-observation.md)
- [Ingest guessed a unit, system, position or time against the file's own](ingest-guesses-against-file.md)
- [Ingest misjudged the files beside a file](ingest-misreads-neighbouring-files.md)
- [Options placed a cloud with a local system, and made slopes elevation](ingest-options-override-local-system.md)
- [A file was skipped or stored in part, with status 0](ingest-skips-or-truncates-files.md)
- [One file or mount stopped all ingest](ingest-stops-at-one-file.md)
- [Ingest withdrew an earlier capture of the same name](ingest-withdraws-earlier-capture.md)
- [Ingest withdrew the survey of another site](ingest-withdraws-other-site.md)
- [No station serves an intent through a crosslink (open)](intent-behind-a-crosslink.md)
- [An intent's `kinds` admitted a kind that the robot had not heard of](intent-kinds-admit-newer-kind.md)
- [The Rust client sent requests for an intent named `.` to another resource](intent-named-dot.md)
- [An interrupted enrolment reserved names without bundles](interrupted-enrolment.md)
- [An interrupted `cairn get` left part of a payload under its final name](interrupted-get-leaves-partial-file.md)
- [An interrupted pull never named the node that had lost its index](interrupted-pull-hides-clash.md)
- [A pull whose output failed lost the directory's plan](interrupted-pull-loses-plan.md)
- [Parameters that were not UTF-8 were altered](invalid-utf8-parameter-is-altered.md)
- [The manual misstated ION's stop time of -1](ion-open-end.md)
- [A plan of 2,400 bit/s delayed its own correction](keep-alive-outlasts-peers-timeout.md)
- [No undo returned to the key before last](key-undo-loses-key.md)
- [A kill on a full disk gave away the reserved space](kill-on-full-disk-loses-reserve.md)
- [An upgrade that evicted cache and was killed listed payloads that were gone](killed-upgrade-lists-evicted-payloads.md)
- [An upgrade that was killed in its first sync never started again](killed-upgrade-never-starts.md)
- [`known` valued withdrawn scans, and missed those in a narrow polygon](known-contradicts-scans.md)
- [Two lakes counted as each other's terraces](lakes-count-as-terraces.md)
- [An upload stopped after its first ranges, in every pass](lapse-drops-unoffered-ranges.md)
- [A large table with CR line ends was refused as an unclosed quote](large-cr-table-is-refused.md)
- [Large numbers in `properties` came back rounded](large-property-is-rounded.md)
- [Two large uploads displace each other on a small satellite for ever (open)](large-uploads-displace-each-other.md)
- [The last copy was evicted or not sent](last-copies.md)
- [The last day of 9999 was refused](last-day-of-9999.md)
- [An upload that the second satellite lost never crossed a lasting crosslink again](lasting-crosslink-never-resends.md)
- [A lasting link never reloaded what a satellite had evicted](lasting-link-never-reloads-satellite.md)
- [A lasting link never announced a receipt again that its peer had dropped](lasting-link-withholds-expired-receipts.md)
- [A last copy that arrived 17 cycles after the news was cached](late-last-copy.md)
- [A robot that heard late of two losses refused every capture](late-news-refuses-captures.md)
- [Receipts that a satellite applied late wasted a robot's pass](late-receipts-waste-robot-passes.md)
- [A subscriber that started during a hang of the ROS bridge got the open mask](late-subscriber-gets-open-mask.md)
- [A limited query differed from the exhaustive one](limited-query-differs.md)
- [A link kept what was decided when it opened](link-keeps-opening-terms.md)
- [Stations with new disks that linked to each other refused later robots](linked-new-disks-refuse-all-robots.md)
- [A listing cursor survived a rollback, and repeated rows](listing-cursor-survives-rollback.md)
- [A bucket's listing ended early, timed out, or failed for one key](listing-ends-early.md)
- [The checker counted the space of a deleted copy](loads-count-deleted-copy.md)
- [Longer dials delayed a fast link with a high loss](long-dials-delay-lossy-pass.md)
- [An outage of over 16 cycles stopped protecting last copies](long-outage-stops-protecting-last-copies.md)
- [A pass idled once it had carried its planned volume](long-pass-idles-after-plan.md)
- [The Python client sent its token for 127.0.0.2 to a proxy](loopback-token-goes-to-proxy.md)
- [A link with a high loss stalled after it had opened](lossy-link-stalls-after-opening.md)
- [A loss at the opening of a link collapsed its rate](lossy-opening-collapses-rate.md)
- [A directory that had lost everything, or lay beneath a mount, looked new](lost-directory-looks-new.md)
- [A lost index forgot a failed mark of custody](lost-index-forgets-failed-custody-mark.md)
- [A robot without its index saw no loss in two wiped stations](lost-index-hides-losses.md)
- [A segment that was lost with the index went unnoticed](lost-index-hides-missing-segment.md)
- [Stations that lost their indexes forgot their pending headers](lost-indexes-drop-pending-headers.md)
- [Stations that lost their indexes forgot a gap that a satellite had reported](lost-indexes-drop-reported-gap.md)
- [A station forgot a lost retired stream, and never fetched it](lost-retired-stream-is-forgotten.md)
- [The manual contradicted itself in seventeen places](manual-contradictions.md)
- [Many failing packs hid a later outage](many-failing-packs-hide-outage.md)
- [A cell was passable although half of it lay beyond the tile](map-cell-beyond-tile-edge.md)
- [Terrain in another datum was drawn over 100 m off](map-omits-datum-shift.md)
- [A mapping of the index's log lost an acknowledged intent](mapped-log-loses-intent.md)
- [A robot that could not write kept its claim after an undone retraction](marks-outlive-undone-retraction.md)
- [Measuring release 0.4.0, and its open failures](measurements-0.4.0.md)
- [Measuring 0.5.0 at full size](measurements-0.5.0.md)
- [An enrolment or a revocation left a claim without a saved hazard](membership-escapes-claim.md)
- [A station that lost a segment file raised no alert](missing-segment-raises-no-alert.md)
- [A mount hid the packs of a stopped station](mount-hides-packs-of-stopped-station.md). Superseded by [archive-confirmation](archive-confirmation.md).
- [A station signed for packs that its moved archive lacked](moved-archive-counts-absent-packs.md)
- [Multicasts took more than a contact's volume](multicast-overspends-contact.md)
- [A named payload waits on a satellite that is full of relays (open)](named-payload-waits-behind-relays.md)
- [A small satellite never took a large upload](needed-copies-stop-uploads.md)
- [A satellite kept its space for relayed copies, and refused last copies](needed-share-refuses-last-copies.md)
- [A station panicked when a neighbour stopped](neighbor-restart-panics-station.md)
- [Deep `properties` made answers and exports unreadable](nested-properties-stop-exports.md)
- [A station with a new disk admits a robot that was revoked before](new-disk-admits-revoked-robot.md)
- [A new disk had only the manifest of the enrolment](new-disk-old-manifest.md)
- [A query panicked while a manifest added a kind](new-kind-fails-query.md)
- [A station that gained a kind claimed a history that it had not listed](new-kind-skips-listing.md)
- [New uploads made a restored station's backup pass as the whole archive](new-uploads-end-comparison.md)
- [Newer observations overtook those that a station had missed](newer-item-overtakes-missed.md)
- [`node --check` passed an archive that the start refused](node-check-passes-unusable-archive.md)
- [Two nodes with one index](node-index-clash.md)
- [Void receipts counted after an old backup with a clock set back](old-backup-with-slow-clock.md)
- [Robots did not relay old captures](old-capture-is-not-relayed.md)
- [The link of the previous contact starved the next dial](old-link-starves-next-dial.md)
- [An old pending hazard lost its mark](old-pending-hazard-loses-mark.md)
- [A new disk never got a hazard that had been pending for over 8 days](old-pending-hazard-misses-new-disk.md)
- [A cut-off station's old report raised a critical alert](old-report-raises-nothing-saved.md)
- [A station that could not verify the signing key went on claiming](old-station-certifies-after-delegation.md)
- [One old summary withheld the history of every kind](old-summary-blocks-history.md)
- [An older tile opened a gap over a newer one that was not on board](older-tile-opens-gap-over-missing-tile.md)
- [A holder that knew of one loss evicted the last copy](one-loss-hides-another.md)
- [A robot refused captures although a station held its whole cache](one-receipt-leaves-store-in-custody.md)
- [One source took 98% of `max_bytes` that another needed](one-source-fills-max-bytes.md)
- [One wrong read freed an intact copy when the quarantine was full](one-wrong-read-frees-copy.md)
- [A lasting link never sent a payload again that the robot had evicted](open-link-never-resends-evicted.md)
- [An open link waited for uploads that another peer had failed to store](open-link-waits-for-unstored-upload.md)
- [Another fleet claimed a directory without an index](other-fleet-claims-directory-without-index.md)
- [New uploads ended a comparison with a station in an outage](outage-and-uploads-end-comparison.md)
- [In an outage, a station sent robots none of its local payloads](outage-blocks-local-deliveries.md)
- [A station in an outage kept an origin from uploading to others](outage-blocks-uploads.md)
- [Receipts counted while an upload hung](outage-during-an-upload.md)
- [The end of an outage signed for a pack that was gone](outage-end-signs-for-missing-pack.md)
- [An interrupted upload was not sent on the pass that was still open](overlapping-pass-drops-upload.md)
- [Overlapping passes carry the same last copies while others wait](overlapping-passes-repeat-last-copies.md)
- [Links in the bundle brought another fleet's observations into an archive](pack-links-import-other-fleet.md)
- [Links in the bundle kept the space of a moved archive](pack-links-keep-moved-archive.md)
- [A pack that returned with one bad byte was never read again](pack-returns-altered.md)
- [A tiered station exceeded its quota by a third](packed-rows-exceed-quota.md)
- [Parallel reads from a slow object store timed out for ever](parallel-reads-time-out.md)
- [A node with some pages of a manifest counted as up to date](partial-manifest-counts-as-rolled-out.md)
- [Retracting part of a gap failed a station's checks on all ground](partial-retraction-fails-distant-checks.md)
- [One root without its pages stopped every station's claims](partial-root-stops-claims.md)
- [Partly measured cells lost their slopes](partly-measured-cells-lose-their-slopes.md)
- [A raster with missing pixels keeps an older survey from being delivered](partly-measured-tile-hides-survey.md)
- [A carrier never got the whole of a payload inside which a pass had ended](partly-uploaded-payload-never-carried.md)
- [A passing read error on the index caused a rebuild](passing-index-error-forces-rebuild.md)
- [A paused satellite kept a claim from a shared clock lead](paused-satellite-keeps-postdated-claim.md)
- [A docked robot's link deleted this week's plan](permanent-robot-link-deletes-plan.md)
- [A download displaced a listed payload before two minutes](pin-ends-before-two-minutes.md)
- [Next week's plan deleted this week's](plan-start-deletes-passes.md)
- [An extra column for a power budget was refused](power-budget-column-is-refused.md)
- [A power loss beside small damage freed a put silently](power-loss-and-damage-hide-a-put.md)
- [After a power loss, an import missed the last puts and exited with 0](power-loss-hides-puts-from-import.md)
- [New uploads filled a satellite that last copies needed](presumed-risk-fills-satellite.md)
- [A backup that was published at a new station displaced a robot in service](published-backup-displaces-robot.md)
- [A published page that clashed with an old backup waited for a pull](published-page-waits-for-pull.md)
- [A pull discarded undos](pull-discards-undo.md)
- [A pull across a delegation dropped the operator's changes, or reverted the areas](pull-drops-changes-after-delegation.md)
- [A pull during a rollout deleted areas from the fleet](pull-during-rollout-drops-areas.md)
- [A pull renumbered the kinds that 0.3.0 had published](pull-renumbers-released-kinds.md)
- [`cairn put` stored the start of a growing file](put-stores-unfinished-file.md)
- [An upgrade left intact records in the quarantine, and called them damaged](quarantine-waits-for-second-start.md)
- [A station's query omitted unreadable hazards under a fresh claim](query-omits-unreadable-hazard.md)
- [A cloud of 1 point per m² counted as coarse](random-cloud-counts-as-coarse.md)
- [Ranges waited on an open crosslink](ranges-wait-on-open-crosslink.md)
- [A satellite kept ranges from a station link that was already open](ranges-wait-on-open-station-link.md)
- [A lease did not end for a robot with rare passes](rare-passes-renew-lease.md)
- [Fine rasters were averaged before they were masked](raster-averaged-before-masking.md)
- [A passing read error freed intact records](read-errors-free-intact-records.md)
- [A read-only bundle refused a replaced disk](read-only-bundle-refuses-new-disk.md)
- [A read-only directory could not be published](read-only-directory-cannot-publish.md)
- [A station that could not write kept claiming completeness](read-only-station-claims.md)
- [A readmission revived the receipts of a replaced disk](readmission-revives-receipts.md)
- [A restored station did not compare state with a readmitted one](readmitted-station-is-not-compared.md)
- [A rebuilding station denied that it held a payload](rebuild-denies-payload.md)
- [Rebuilding every station's index dropped recent pending headers](rebuild-drops-pending-headers.md)
- [An index rebuild forgot a missing segment file](rebuild-forgets-missing-segment.md)
- [A station that lost payloads with its index claimed their hazards](rebuild-hides-lost-headers.md)
- [A passing read error during a rebuild hid lost puts](rebuild-skips-unread-losses.md)
- [Receipts for payloads that a station cannot read](receipts-in-an-outage.md)
- [A range that an undelivering satellite confirmed again was never saved](reconfirmed-range-is-never-saved.md)
- [Copying the bundle again changed a store's nonce and broke its lock](recopied-bundle-changes-store-identity.md)
- [A missing segment file was written again once its payloads were back](refetch-frees-missing-segment.md)
- [A station that refilled its disk hid that nothing was saved](refill-hides-nothing-saved.md)
- [A wiped station's refill began 12 s after its terrestrial link opened](refill-waits-for-second-comparison.md)
- [A refilling station stopped the robots of other stations](refilling-station-displaces-claim.md)
- [Four refused pack names stopped all uploads](refused-names-block-uploads.md)
- [A node refused the only peers that had the manifest which admits them](refused-peer-has-later-manifest.md)
- [A refused download budget or position took effect](refused-setting-takes-effect.md)
- [A node that regained its index lost its revocation](regained-index-loses-values.md)
- [A relayed page of an abandoned directory locked a robot out of a node of 0.3.0](relayed-page-displaces-on-previous-release.md)
- [Releases timed alternately: 0.5.0 against 0.4.0, and 0.3.0 against 0.2.0 and the baseline](release-comparison.md)
- [Local copies were freed during an outage, and their receipts counted](release-during-outage.md)
- [A removed token passed while the disk was slow](removed-token-on-slow-disk.md)
- [Two kinds with one index](renumbered-kinds.md)
- [A link that reopened at once sent the verified prefix again](reopened-link-repeats-prefix.md)
- [Reordering halved a link's goodput](reordering-halves-goodput.md)
- [`cairn repair --check` skipped the packs that the index lacked](repair-check-skips-unindexed-packs.md)
- [A repair passed a directory that had lost everything](repair-hides-lost-directory.md)
- [A repaired payload waits for the next pass (open)](repaired-payload-waits-for-next-pass.md)
- [A robot with a small cache downloaded the same payloads without end](repeated-intent-downloads-for-ever.md)
- [A put that was repeated after its eviction counted twice](repeated-put-counts-twice.md)
- [A node whose executable was replaced could not restart itself](replaced-executable-prevents-restart.md)
- [One key in `properties` made answers unreadable for the Rust client](reserved-key-breaks-answers.md)
- [A node that was restarting itself ignored SIGTERM](restart-discards-sigterm.md)
- [A robot that restarted after each pass never finished a large upload](restart-forgets-acknowledged-ranges.md)
- [A restart made a station forget what it had lost](restart-forgets-missing-observation.md)
- [A restarted station forgot which old headers it had left out](restart-forgets-omitted-history.md)
- [A restart forgot the address of a host name](restart-forgets-resolved-address.md)
- [A restart cost a nearly full table its history](restart-limits-full-table.md)
- [A restart reset the replication lag](restart-resets-replication-lag.md)
- [A restart or one error ended the wait for newer packs](restart-skips-unchecked-packs.md)
- [A satellite that restarted often kept an upload that it could not deliver](restarting-carrier-keeps-upload.md)
- [A satellite that restarts between its passes carries no state](restarting-satellite-carries-no-state.md)
- [A robot that restarted between passes never reported its wrong clock](restarts-hide-clock-error.md)
- [A robot that restarted often never saved some of its puts](restarts-stall-uploads.md)
- [A restored bundle refused the archive that had replaced its own](restored-bundle-refuses-new-archive.md)
- [Restoring a missing segment overwrote later puts](restored-segment-overwrites-puts.md)
- [A restored station listed its backup as the whole archive](restored-station-lists-backup-as-whole.md)
- [Retired observations stayed `saved` during an outage](retired-observation-is-saved-in-outage.md)
- [A station offered a robot the same declined payloads for a whole pass](retired-ranges-fill-every-plan.md)
- [After a step of the clocks, an origin on a lasting link never heard of a save](retired-receipt-is-not-announced-again.md)
- [A comparison waited for a retired receipt](retired-receipt-stays-awaited.md)
- [Retired streams had no backup copies, and no new receipts at a revocation](retired-streams-miss-backups-and-receipts.md)
- [Retracted corrections displaced the mark of a valid one](retracted-corrections-displace-mark.md)
- [A retracted period hid the captures of another robot with the same index](retraction-hides-displaced-robot.md)
- [A retraction hid other summaries from `known`](retraction-hides-other-summaries.md)
- [A retraction ended the claims of the survivor of two stations](retraction-stops-surviving-station.md)
- [After an outage, a retransmitted write replaced a later one](retransmitted-write-replaces-later-one.md)
- [Each retry listed a whole queue to a full satellite](retries-list-whole-queue.md)
- [Retries restarted the search for a payload that a full satellite accepts](retries-restart-offer-search.md)
- [An origin that heard late of an outage kept custody for ten minutes](returned-copy-waits-for-demand.md)
- [A revised plan cleared or hid alerts](revision-clears-alerts.md)
- [A revised plan overbooked a station's only antenna](revision-overbooks-antenna.md)
- [The guard on revoking a robot's only peer counted unusable contacts](revocation-guard-unusable-contacts.md)
- [A stolen robot's backdated corrections survived its revocation](revoked-robot-hides-others.md)
- [A robot's pass carried copies that every station had](robot-passes-carry-replicated-copies.md)
- [Relaying through a robot stopped after 1,024 observations](robot-relay-stops-at-stock-count.md)
- [A robot relayed its oldest copies last](robot-relays-old-copies-last.md)
- [A robot kept its last copies from a robot that could carry them](robot-withholds-last-copies-from-carrier.md)
- [A robot without an address linked late on a pass with a high unpublished loss](robot-without-address-hears-no-loss.md)
- [Robots wasted the route of an observation that was then lost](robots-waste-last-route.md)
- [A rolled-back station passed as whole before it had looked for newer packs](rollback-ignores-newer-packs.md)
- [The ROS bridge thinned the backlog of a pause](ros-backlog-is-thinned.md)
- [A watchdog that waits for a subscriber misses the next kill](ros-busy-watchdog-misses-kill.md)
- [The ROS bridge took a new claim or manifest for a retraction](ros-claim-counts-as-retraction.md)
- [A publisher's change of clock displaced its ROS messages](ros-clock-change-displaces-messages.md)
- [The ROS bridge crashed at its exit](ros-crash-at-exit.md)
- [A slightly early stamp made the ROS bridge select the wrong clock](ros-early-stamp-selects-wrong-clock.md)
- [The ROS bridge discarded messages at errors that pass](ros-errors-discard-messages.md)
- [A failed check of the ROS bridge reopened a known hazard](ros-failed-check-forgets-hazards.md)
- [A bridge whose main thread hangs replaces the watchdog's mask](ros-hung-bridge-replaces-closed-mask.md)
- [The ROS bridge did not wait for a message's pose or fix](ros-late-pose.md)
- [A long path closed the robot's cell of the ROS terrain grid](ros-long-path-closes-terrain-cell.md)
- [A long pause of the ROS bridge lost hazards silently](ros-long-pause-loses-messages.md)
- [The ROS bridge dropped messages silently](ros-lost-messages.md)
- [An old ROS message was attributed to the wrong clock](ros-old-message-wrong-clock.md)
- [The keepout mask was open over a hazard](ros-open-mask.md)
- [The robot's own hazard left the ROS mask after its put](ros-own-hazard-leaves-mask.md)
- [A path reopened the steep cells of the ROS terrain grid](ros-path-reopens-steep-cells.md)
- [A pause of the ROS bridge postdated messages without a stamp](ros-paused-bridge.md)
- [A GPS receiver's clock misplaced ROS messages](ros-receiver-clock.md)
- [A stop of the ROS bridge cut off a burst](ros-stop-in-a-burst.md)
- [A stop of the ROS bridge left a paused subscriber with the open mask](ros-stop-misses-paused-subscriber.md)
- [The ROS terrain grid was below a fine mask](ros-terrain-grid-below-mask.md)
- [A misspelled kind hid the ROS bridge's hazards](ros-unknown-kind.md)
- [The watchdog gave up before the subscriber had its mask](ros-watchdog-gives-up.md)
- [The ROS bridge signed hazards for the wrong ground](ros-wrong-position.md)
- [The terraces of a raster in decimetres counted as lakes](rounded-heights-count-as-lakes.md)
- [`route_offset_m` was kilometres early near a pole](route-offset-near-pole.md)
- [`route_offset_m` drifted on a long edge](route-offset-on-long-edge.md)
- [The checker blamed a loss on a route through a wiped disk](route-through-a-wiped-disk.md)
- [Rows above a sorted header vanished](rows-above-header-are-dropped.md)
- [After a runaway writer, a robot with cache committed nothing and did not start](runaway-writer-stops-commits.md)
- [A repeated query stopped the relaying of large payloads](satellite-query-stops-relayed-ranges.md)
- [A repeated query stopped a satellite's relaying](satellite-query-stops-relaying.md)
- [`cairn_saved_observations` counted what only one station held](saved-metric-counts-retired.md)
- [A saved observation stayed under `lost`](saved-observation-stays-listed-as-lost.md)
- [A scan of another kind hid a terrain scan](scan-hidden-by-other-kind.md)
- [A robot that ran two hours a day was not scrubbed weekly](scrub-follows-uptime.md)
- [Two open failures in 3,200 unused seeds](search-of-0.6.0.md)
- [Only one request waited for the packed copy of a damaged payload](second-download-gets-404.md)
- [A second loss of a repaired payload was not announced](second-loss-is-not-announced.md)
- [The second of two overlapping passes idles on a small robot](second-pass-idles-on-small-robot.md)
- [A claim kept a shared clock lead after the clocks were corrected](shared-clock-lead-postdates-claim.md)
- [Two nodes with one index replaced each other's link](shared-index-replaces-links.md)
- [A silent or slow archive](silent-archive.md)
- [A robot with two links sent a station neither its last copy nor anything else](simultaneous-links-withhold-last-copy.md)
- [An alias that was skipped in an interrupted pass never arrived](skipped-alias-escapes-claim.md)
- [Records did not cross between stations that a satellite passes cycles apart](slow-carrier-drops-station-records.md)
- [A repeated put got 503 from a healthy but slow disk](slow-disk-fails-repeated-put.md)
- [A cut-off station with a slow clock hid a dead robot](slow-station-hides-silent-node.md)
- [A station with a slow clock and no links understates ages](slow-station-understates-report-age.md)
- [A slow upload timed out while it progressed](slow-upload-times-out.md)
- [An inventory of 1.8 KB exhausted a station's memory](small-inventory-exhausts-memory.md)
- [The sparse outskirts of a scan hid a finer survey](sparse-outskirts-hide-fine-tile.md)
- [STAC returned the complement of a polygon](stac-intersects-returns-complement.md)
- [A STAC `next` link worked on another disk](stac-next-link-is-not-validated.md)
- [A kill during an upload left its staging file](staging-files-remain.md)
- [A stalled disk at the receiver blocked control messages](stalled-disk-blocks-control.md)
- [A stalled transfer made a station free its only copy](stalled-reception-frees-retained-record.md)
- [A refused start logged a secret of digits](start-error-logs-numeric-secret.md)
- [A refused start logged a secret](start-error-logs-secret.md)
- [A start on a full disk could free a download that was at risk](start-frees-unreviewed-download.md)
- [A start needed free inodes](start-needs-inodes.md)
- [Every start began under the manifest of the enrolment](start-under-old-manifest.md)
- [A station or satellite accepted another fleet's directory](station-claims-foreign-directory.md)
- [A station forgot a pending hazard, and claimed the whole history without it](station-forgets-pending-hazard.md)
- [A station's intent for a named area missed the hazards at its edge](station-intent-misses-edge.md)
- [A station said `saved` for an observation that only it held](station-says-saved-before-any-receipt.md)
- [A station's count of copies for a robot underflowed](stock-count-underflows.md)
- [A stop forgot a failed mark of custody](stop-forgets-failed-custody-mark.md)
- [A successor certified ground before the import had brought its hazards](successor-claims-before-import.md)
- [A successor refused what robots had signed with keys from after the backup](successor-refuses-later-robots.md)
- [A claim about summaries counted for headers](summary-claim-counts-for-headers.md)
- [A scan at the edge of an area was neither known nor fetched](summary-without-footprint.md)
- [One station's superseded key stopped all saving](superseded-key-stops-saving.md)
- [A retraction that an old backup superseded did not spread](superseded-page-does-not-spread.md)
- [A superseded scan kept a robot from getting the valid one](superseded-scan-blocks-replacement.md)
- [A raster of 10 m gave no tile](ten-metre-raster-gives-no-tile.md)
- [Two tests depended on the speed of the host](tests-count-host-stalls.md)
- [A thief's withdrawals of the stolen robot's hazards survived the revocation](thief-withdraws-own-robots-hazards.md)
- [A thin footprint across the antimeridian was empty in GeoParquet](thin-footprint-across-antimeridian.md)
- [A robot of 0.3.0 gets the summaries of thin scans at each request (open)](thin-summaries-repeat-for-previous-release.md)
- [A tile hid ground that it did not know](tile-hides-unknown-ground.md)
- [A title with a year was refused as a data row](title-is-taken-for-data.md)
- [A watch kept its slot after its client had closed a TLS connection](tls-close-leaves-watch-running.md)
- [A repair erased a record that the operator had restored](tombstone-frees-restored-record.md)
- [A put stored other bytes than its client meant](transfer-coding-is-stored.md)
- [A full robot refuses captures after two losses, until receipts arrive (partly open)](two-losses-refuse-captures.md)
- [A station that restarts during two outages stays catching up](two-outages-prolong-catching-up.md)
- [A restarted station stays catching up while two archives refuse one payload (open)](two-refused-packs-prolong-catching-up.md)
- [A saved payload got 404 while its pack was unchecked](unchecked-pack-gets-404.md)
- [An undone retraction did not restore a pending hazard](undo-loses-pending-hazard.md)
- [Undone confirmations used up the limit of 1,024 ids](undone-confirmations-exhaust-limit.md)
- [The undoing of an old correction's retraction did not reach robots](undone-correction-misses-history.md)
- [The undo of a revocation never reached a robot whose only peer was revoked](undone-revocation-cuts-off-robot.md)
- [A lost sole copy raised no alert if its record's head was destroyed](unidentified-loss-raises-no-alert.md)
- [The systemd unit blocked multicast over IPv6](unit-blocks-ipv6-multicast.md)
- [A station that awaits an unlisted peer still gave claims](unlisted-peer-leaves-claims-on.md)
- [One failed request to an unlisted peer kept a station catching up until its restart](unlisted-peer-prolongs-catching-up.md)
- [A pack below the mount point](unmount-during-upload.md)
- [A period that 0.3.0 had retracted hid the hazards of the index's winner](unnamed-period-hides-winner.md)
- [A robot that was never published enrolled itself, and locked out one in service](unpublished-robot-enrols-itself.md)
- [An unquoted hexadecimal secret was logged in decimal](unquoted-secret-is-logged-in-decimal.md)
- [A station that had not read its archive passed as whole](unread-archive-passes-as-whole.md)
- [One failed read of the archived manifest](unread-archived-manifest.md)
- [A log pipe that nobody read stopped all links](unread-log-pipe-stops-saving.md)
- [One unreadable put made every query of its area fail](unreadable-put-fails-all-queries.md)
- [One unreadable put made a robot's listing and export fail](unreadable-put-fails-listing.md)
- [A satellite whose reads failed kept uploads from other carriers](unreadable-satellite-renews-leases.md)
- [An unreadable scan hid a robot's own hazards](unreadable-scan-hides-own-hazards.md)
- [A passing read error left a false loss in the status](unreadable-zeros-stay-listed-as-lost.md)
- [A peer whose writes failed kept every put from all other links](unwritable-peer-blocks-uploads.md)
- [A station that could not write a payload presented its archive as whole](unwritten-payload-is-not-missing.md)
- [An upload delayed the first download of a slow pass](upload-buries-first-reply.md)
- [An upload evicted a copy that two stations held, and spared those that three held](upload-evicts-copy-of-two-stations.md)
- [Uploads evicted needed copies for which a satellite had room](uploads-evict-small-needed-copies.md)
- [A full station or a degraded link kept satellites from relaying](useless-link-blocks-relaying.md)
- [A robot whose only satellite could not deliver never handed anything over](useless-satellite-prevents-handover.md)
- [`cairn archive verify` failed after a restart, and passed damage at a station of 0.3.0](verify-fails-after-restart.md)
- [`cairn archive verify` passed after every pack was deleted](verify-passes-after-earlier-loss.md)
- [`cairn archive verify` called damaged packs intact](verify-passes-damage.md)
- [A watch dropped saved hazards without a warning](watch-hides-catching-up.md)
- [A watch of a new route omitted the hazards that were already there](watch-ignores-changed-request.md)
- [A watch with another `since` or `select` omitted entries](watch-ignores-changed-since.md)
- [A watch kept a mark that a query had lost](watch-keeps-lost-correction.md)
- [A watch missed an entry that returned when a chain of corrections broke](watch-misses-broken-correction-chain.md)
- [A watch without a cursor skipped changes when it was retried](watch-retry-skips-changes.md)
- [A wiped station was taken for a new one](wipe-looks-like-new-station.md)
- [A wipe in a fleet of two stations raised a false alert](wipe-raises-nothing-saved.md)
- [A claim omitted a hazard whose holders were dead and wiped, or dead and new](wiped-holder-escapes-claim.md)
- [Answers listed payloads as pending that were on board and stayed there](withholding-outlasts-shortfall.md)
- [Two nodes with a working path never linked](working-path-never-links.md)
- [A write error inside a payload was ignored](write-error-inside-payload.md)
- [A router's DNS answer between passes delayed the next pass](wrong-dns-answer.md)
- [A zeroed segment went unreported when the index was lost too](zeroed-segment-without-index.md)

//! A station: it archives everything, signs receipts, replicates to the other stations, and loads passing satellites.

mod activity;
mod arrival_reports;
mod backbone;
mod backlog;
mod candidates;
mod claims;
mod expedited_receipts;
mod horizons;
mod loader;
mod placement;
mod reachability;
mod redundant;
mod relay;
mod replication;
mod silence;
mod state;
mod topology;
mod upload_request;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::claim::Incarnations;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Message, ProtocolError, RecordVersion};
use cairn_model::record::{MAX_RECORD_BYTES, Record, RecordKind};
use cairn_model::record_body::Booking;
use cairn_model::storage::Transaction;
use cairn_model::transfer::{Deadline, Priority, TransferClass};
use prost::Message as _;

use self::activity::ActivityPublisher;
use self::arrival_reports::{ArrivalReporter, is_archived_elsewhere, record_archived};
use self::backbone::Backbone;
use self::backlog::{GroupKey, ReplicationBacklog, Source};
use self::candidates::CandidateLoader;
use self::expedited_receipts::ExpeditedReceipts;
use self::loader::{LoadPurpose, Loader};
use self::placement::{HolderReport, Horizon, Placement, PlacementView, is_holder_report};
use self::reachability::{compute_relay_window_bytes, has_live_remote_station, reaches_remote_station};
use self::redundant::RedundantLoads;
use self::relay::planner::Relay;
use self::relay::request::RelayRequester;
use self::replication::Replication;
use self::silence::SilenceMonitor;
use self::state::StateExchange;
use self::topology::Topology;
use self::upload_request::UploadRequester;
use crate::admission::eviction::{SpaceRequest, SpaceStatus, Tier};
use crate::admission::offers::{OfferDecision, OfferLimits};
use crate::contacts::{compute_staging_horizon_ms, iter_coming_contacts};
use crate::driver::{Action, Intent, RequestId, RetiredRequest, Transfer};
use crate::durability::archive::{Archive, RestoredArchive};
use crate::forwarding::{MAX_SPARE_COUNT, create_archive_candidate, list_partials};
use crate::gossip::{Announcement, ClaimAudit, FLEET_KINDS, list_versions};
use crate::inventory::StoredRange;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::persistence::EntryKey;
use crate::planner::bookings::Bookings;
use crate::planner::flood::FloodOrder;
use crate::planner::strategy::{Staging, get_strategy};
use crate::records::spec::RECENT_CYCLES;
use crate::records::spec::is_postdated;
use crate::records::table::get_robot_subjects;
use crate::relay_order::create_relay_candidate;
use crate::robot_relay::{RELAY_SUBJECT_BIT, collect_targets};
use crate::role::{InventoryChange, LinkEvent, MessageStatus, Request, RoleHandler};
use crate::services::{RecordChange, Services};
use crate::staging::{Load, StagingView};
use crate::status::Health;
use crate::timer::{Timer, has_elapsed};

/// A larger report would exceed the size of a record. It takes about 500,000 scattered observations on one satellite.
const MAX_REPORT_BYTES: usize = MAX_RECORD_BYTES - 1024;
/// How often the station reviews what robots can upload, and how full they are.
const UPLOAD_REVIEW_PERIOD_MS: i64 = 60_000;
/// A new terrestrial link has compared holdings within this time. Later comparisons on an ample link also list what other stations are
/// about to send, which is no repair however old its captures are.
const FIRST_COMPARISON_MS: i64 = 60_000;

pub struct Station {
    archive: Archive,
    states: StateExchange,
    candidates: CandidateLoader,
    replication: Replication,
    backbone: Backbone,
    topology: Topology,
    silence: SilenceMonitor,
    arrival_reporter: ArrivalReporter,
    backlog: ReplicationBacklog,
    upload_review_timer: Timer,
    expedited_receipts: ExpeditedReceipts,
    loader: Loader,
    relay: Relay,
    relay_requester: RelayRequester,
    bookings: Bookings,
    flood_order: FloodOrder,
    placement: Placement,
    redundant_loads: RedundantLoads,
    activity: ActivityPublisher,
    upload_requester: UploadRequester,
}

/// Returns the subject of a booking that is made during `link`.
fn get_booking_subject(link: &Link) -> u64 {
    u64::from(link.peer().0) << 32 | u64::from((link.opened_at() / 1000) as u32)
}

/// Only stations on a terrestrial link hear of a report in time.
fn publish_report(services: &mut Services, report: Option<HolderReport>) {
    let Some(report) = report else { return };
    let body = report.booking.encode_to_vec();
    if services.links.iter_peers(Role::Station).next().is_some() && body.len() <= MAX_REPORT_BYTES {
        services.publish_record(RecordKind::BOOKING, report.subject, &body);
    }
}

/// `record` is one of this station's that its disk lacks. The backup may have restored the copies that it names as corrupt.
fn verify_named_losses(services: &mut Services, record: &Record) {
    let history = Incarnations::decode(record.body()).ok().and_then(|incarnations| incarnations.history);
    let lost = history.and_then(|history| history.lost.to_set().ok()).filter(|lost| !lost.is_empty());
    services.actions.extend(lost.map(|aliases| Action::VerifyPayloads { aliases }));
}

impl Station {
    /// `services` has the restored records.
    pub fn new(services: &Services, restored: RestoredArchive) -> Self {
        let mut archive = Archive::new(&services.create_archive_view(), restored);
        archive.migrate_revocations(&services.context, services.headers.compute_rules_digest());
        Self {
            backbone: Backbone::default(),
            silence: SilenceMonitor::default(),
            topology: Topology::default(),
            arrival_reporter: ArrivalReporter::default(),
            backlog: ReplicationBacklog::default(),
            upload_review_timer: Timer::default(),
            archive,
            states: StateExchange::new(services),
            candidates: CandidateLoader::default(),
            replication: Replication::default(),
            expedited_receipts: ExpeditedReceipts::default(),
            loader: Loader::default(),
            relay: Relay::default(),
            relay_requester: RelayRequester::default(),
            bookings: Bookings::default(),
            flood_order: FloodOrder::default(),
            placement: Placement::default(),
            redundant_loads: RedundantLoads::default(),
            activity: ActivityPublisher::new(services.context.now),
            upload_requester: UploadRequester::default(),
        }
    }

    fn apply_archive_changes(&mut self, services: &mut Services) {
        claims::apply_changes(&mut self.archive, services, &mut self.candidates, &mut self.backlog);
    }

    fn publish_booking(&mut self, services: &mut Services, subject: u64, booking: &Booking) {
        if let Some(record) = services.publish_record(RecordKind::BOOKING, subject, &booking.encode_to_vec()) {
            self.apply_booking(services, &record);
        }
    }

    fn apply_booking(&mut self, services: &Services, record: &Record) {
        if is_holder_report(record.key) {
            let booking = Booking::decode(record.body()).unwrap_or_default();
            return self.placement.apply_report(&booking, services.context.now);
        }
        self.bookings.insert(record);
        self.relay.apply_booking(&services.context, record);
    }

    /// Books what the satellite `peer` has so far, and selects what else it takes to remote stations.
    fn plan_relay(&mut self, services: &mut Services, peer: NodeId, eligible_at: Option<Timestamp>) {
        if let Some(booking) = self.relay.build_booking(&services.links[peer]) {
            let subject = RELAY_SUBJECT_BIT | get_booking_subject(&services.links[peer]);
            self.publish_booking(services, subject, &booking);
        }
        let load = self.relay.plan_link(services, &self.backlog, peer, &self.topology, self.placement.holders());
        self.loader.replace_backlog(peer, load.required, load.spare);
        if let Some(class) = load.partial_class {
            let link = &mut services.links[peer];
            let partials = list_partials(&services.context, &services.inventory, link, class);
            link.scheduler_mut().submit(partials, services.context.now, eligible_at);
        }
    }

    /// Ranks what goes onto the satellite `peer`: for remote stations first, and then for robots.
    fn plan_satellite(&mut self, services: &mut Services, peer: NodeId, eligible_at: Option<Timestamp>) {
        let subject = get_booking_subject(&services.links[peer]);
        if !self.relay.is_saturated(&services.context, &services.links[peer]) {
            self.plan_relay(services, peer, eligible_at);
        }
        let load = Load::new(&services.links[peer], services.context.now, eligible_at);
        let mut plan = match get_strategy(services.context.config.policy).get_staging() {
            Staging::Placed => self.place_load(services, load),
            Staging::Booked => self.stage_for_robots(services, &load, subject),
            Staging::Flood => self.list_flooded(services, &load),
            Staging::Nothing => Vec::new(),
        };
        let Services { context, inventory, records, links, .. } = services;
        let link = &mut links[peer];
        self.redundant_loads.append_load(context, inventory.index(), records, link, &mut plan);
        link.scheduler_mut().submit(plan, context.now, eligible_at);
    }

    /// Returns the copies that add most for the robots on the satellite's next passes, and reports what it will then hold.
    fn place_load(&mut self, services: &mut Services, load: Load) -> Vec<TransferCandidate> {
        let satellite = load.satellite;
        let now = services.context.now;
        let is_relaying = has_live_remote_station(services, &self.topology) && !self.relay.is_outage();
        let horizon = if is_relaying { Horizon::NextStation } else { Horizon::NextSweep };
        let Services { context, inventory, records, links, .. } = services;
        let view = PlacementView { context, index: inventory.index(), records, horizon };
        let (budget_bytes, is_first_plan) = (load.budget_bytes, load.eligible_at.is_none());
        let plan = self.placement.plan_link(&view, &links[satellite], load);
        if is_first_plan {
            self.activity.record_load(&context.config, &plan.candidates, budget_bytes);
        }
        if let Some(period_ms) = plan.period_ms {
            links[satellite].scheduler_mut().set_plan_period(period_ms);
        }
        publish_report(services, self.placement.report_holdings(satellite, plan.holdings, now));
        plan.candidates
    }

    /// Returns what the robots on the satellite's coming passes ask for, and books it under `subject`.
    fn stage_for_robots(&mut self, services: &mut Services, load: &Load, subject: u64) -> Vec<TransferCandidate> {
        let Services { context, inventory, records, .. } = services;
        let plan = StagingView { context, index: inventory.index(), records, bookings: &self.bookings }.plan_load(load);
        if !plan.deliveries.is_empty() {
            let booking =
                Booking { carrier: load.satellite.0.into(), deliveries: plan.deliveries, ..Booking::default() };
            self.publish_booking(services, subject, &booking);
        }
        plan.transfers
    }

    fn list_flooded(&self, services: &Services, load: &Load) -> Vec<TransferCandidate> {
        let context = &services.context;
        let to_candidate = |item: &Arc<Item>| {
            let score =
                get_strategy(context.config.policy).compute_standalone_score(&context.config, item, context.now);
            TransferCandidate::new(item, Priority::new(TransferClass::Delivery, score))
        };
        self.flood_order.iter_best(&load.carried, load.budget_bytes).map(to_candidate).collect()
    }

    fn close_link(&mut self, services: &mut Services, link: &Link) {
        if let Some(booking) = self.relay.build_booking(link) {
            self.publish_booking(services, RELAY_SUBJECT_BIT | get_booking_subject(link), &booking);
        }
        let is_placing = get_strategy(services.context.config.policy).get_staging() == Staging::Placed;
        if is_placing && link.peer_role() == Role::Satellite && link.scheduler().has_plan() {
            let report = self.placement.report_holdings(link.peer(), link.holdings().clone(), services.context.now);
            publish_report(services, report);
        }
        self.backbone.remove_link(link.peer());
        self.relay.remove_link(link.peer());
        self.loader.remove_link(link.peer());
        self.expedited_receipts.remove_link(link.peer());
        self.redundant_loads.remove_link(link.peer());
        self.update_topology(services);
        let Services { context, inventory, links, .. } = services;
        if link.is_backbone() {
            // What the lost peer was sending must now come from the others.
            links.iter_mut().for_each(Link::request_reconciliation);
        } else if !inventory.partials().is_empty() {
            for other in links.iter_mut() {
                if other.is_backbone() {
                    let partials = list_partials(context, inventory, other, TransferClass::Replication);
                    other.scheduler_mut().submit(partials, context.now, Some(context.now));
                }
            }
        }
    }

    fn add_item(&mut self, services: &mut Services, stored: &StoredRange) {
        let item = &stored.item;
        let sender = stored.get_whole_sender();
        self.flood_order.insert(&services.context.config, item);
        self.archive.record_stored(item, services.context.now);
        self.arrival_reporter.record_arrival(&services.context, &services.links, item.alias);
        // A pass may end before its next plan.
        for peer in self.relay.iter_relaying_peers().filter(|peer| Some(*peer) != sender) {
            if services.links.get(peer).is_some_and(|link| link.queue().count_waiting() < MAX_SPARE_COUNT as usize) {
                self.loader.add_spare(peer, &AliasSet::from_iter([item.alias]));
            }
        }
        self.forward_item(services, stored);
    }

    /// Queues a new item for the linked stations that its sender does not reach itself.
    fn forward_item(&mut self, services: &mut Services, stored: &StoredRange) {
        let Services { context, links, .. } = services;
        let (item, sender) = (&stored.item, stored.get_whole_sender());
        // A slow link sends a large item in ranges. On another link, the last range may complete an upload.
        let replica_sender = sender.or(stored.sender.filter(|sender| self.backbone.is_behind(*sender)));
        let is_from_station = replica_sender.and_then(|sender| links.get(sender)).is_some_and(Link::is_backbone);
        let is_replica =
            is_from_station || self.relay.is_relayed(item.alias) || is_archived_elsewhere(links, item.alias);
        let source = if is_replica { Source::Replica } else { Source::Upload };
        let key = self.backlog.insert_item(context, item, source);
        let first_copy = match source {
            Source::Upload => self.backbone.assign_first_copy(item, stored.sender, context.now),
            Source::Replica => None,
        };
        let whole = LazyCell::new(|| create_archive_candidate(context, item, TransferClass::Archive));
        for peer in replication::list_unserved_stations(links, sender) {
            let deadline = self.backlog.compute_deadline(context, key, item);
            let (class, deadline) =
                if let Some((_, deadline)) = first_copy.filter(|(first_peer, _)| *first_peer == peer) {
                    (TransferClass::Archive, deadline)
                } else if self.backbone.is_slow(peer) {
                    // The next comparison of holdings finds a replica in time.
                    if source == Source::Upload {
                        self.loader.add_missing(peer, item.alias, key);
                    }
                    continue;
                } else if self.backbone.is_behind(peer) {
                    (TransferClass::Replication, deadline)
                } else {
                    (TransferClass::Archive, deadline)
                };
            let candidate = TransferCandidate::new(item, Priority { class, deadline, ..whole.priority });
            links[peer].scheduler_mut().submit([candidate], context.now, Some(context.now));
        }
    }

    fn review_backbone(&mut self, services: &mut Services) {
        let Services { context, records, links, .. } = services;
        if self.upload_review_timer.poll(context.now, UPLOAD_REVIEW_PERIOD_MS) {
            let robots = context.fleet().iter_role(Role::Robot);
            let reports = robots.filter_map(|robot| records.get_singleton(RecordKind::HEALTH, robot));
            let healths = reports.filter_map(|received| Health::decode(received.record.body()).ok());
            let custody_shares = healths.map(|health| health.backlog_bytes as f64 / health.capacity_bytes as f64);
            self.backbone.update_fleet(context.fleet(), &context.config.plan, custody_shares, context.now);
        }
        let was_slow: Vec<_> = links.iter_peers(Role::Station).map(|peer| self.backbone.is_slow(peer)).collect();
        if self.backbone.update_links(
            &replication::list_link_loads(links, &self.loader, &self.topology, context.now),
            context.now,
            context.cycle_ms(),
        ) {
            // A link that has recovered has not queued the replicas that arrived while it was slow.
            let is_fast = |peer, role| role == Role::Station && !self.backbone.is_slow(peer);
            if !links.iter_peers(Role::Station).map(|peer| self.backbone.is_slow(peer)).eq(was_slow) {
                links.select_mut(is_fast).for_each(Link::request_reconciliation);
            }
        }
        for link in links.select_mut(|_, role| role == Role::Station) {
            let is_contended = self.backbone.is_contended(link.peer());
            link.scheduler_mut().set_slow(is_contended);
        }
        self.backbone.poll_draining().for_each(|peer| links[peer].request_reconciliation());
        self.update_topology(services);
    }

    fn update_topology(&mut self, Services { context, links, .. }: &mut Services) {
        if self.topology.update_links(context, links, &self.backbone) {
            links.select_mut(|_, role| role != Role::Station).for_each(|link| link.invalidate_plan(context.now));
        }
    }

    /// Handles the report of the station `peer` that it has stored `aliases`. Those that this station holds are then saved,
    /// so their first copies take their turn in the backlog.
    fn receive_arrivals(&mut self, services: &mut Services, peer: NodeId, aliases: &AliasSet) {
        let Services { context, links, .. } = services;
        record_archived(&mut links[peer], aliases, None);
        self.loader.remove_missing(peer, aliases);
        for other in self.backbone.remove_first_copies(peer, aliases) {
            links[other].scheduler_mut().rerank(context.now, |Transfer { item, priority, .. }| {
                if priority.class != TransferClass::Archive || !aliases.contains(item.alias) {
                    return Some(*priority);
                }
                let deadline = self.backlog.compute_deadline(context, self.backlog.get_current_key(), item);
                Some(Priority { class: TransferClass::Replication, deadline, ..*priority })
            });
        }
    }

    /// `key` is the group of `items` in the replication backlog, if they have a deadline at the station `peer`.
    fn enqueue_loaded(&mut self, services: &mut Services, peer: NodeId, key: Option<GroupKey>, items: &[Arc<Item>]) {
        let Services { context, ledger, links, robot_relay, .. } = services;
        let Some(link) = links.get_mut(peer) else { return };
        if link.peer_role() == Role::Robot {
            let candidates = robot_relay.create_candidates(context, link, items.iter());
            return link.scheduler_mut().submit(candidates, context.now, Some(context.now));
        }
        let is_new_link = !has_elapsed(context.now, link.opened_at(), FIRST_COMPARISON_MS);
        let is_old = key.is_some_and(|key| self.backlog.is_old(key));
        let has_missed = is_new_link && key.is_some() && items.iter().any(|item| ledger.is_saved(item.alias));
        if has_missed || (is_old && (is_new_link || !self.backbone.is_ample(peer))) {
            self.backbone.start_repair(peer);
        }
        for item in items {
            let candidate = match link.peer_role() {
                Role::Station => {
                    let is_urgent = !self.backbone.is_behind(peer) || !self.backlog.members().contains(item.alias);
                    let is_saving = is_urgent && !ledger.is_saved(item.alias);
                    let class = if is_saving { TransferClass::Archive } else { TransferClass::Replication };
                    let mut candidate = create_archive_candidate(context, item, class);
                    candidate.priority.deadline =
                        key.map_or(Deadline::None, |key| self.backlog.compute_deadline(context, key, item));
                    if self.backbone.is_behind(peer) {
                        candidate.priority.score *= replication::compute_score_jitter(context, item.alias);
                    }
                    candidate
                }
                Role::Satellite | Role::Robot => match self.relay.compute_priority(context, peer, item) {
                    Some(priority) => TransferCandidate::new(item, priority),
                    None => create_relay_candidate(context, item, TransferClass::Spare),
                },
            };
            link.scheduler_mut().submit([candidate], context.now, Some(context.now));
        }
    }
}

impl RoleHandler for Station {
    fn restore_entry(&mut self, services: &mut Services, key: EntryKey, value: Bytes) {
        match key {
            EntryKey::Intent(name) => self.upload_requester.intents_mut().restore_entry(name, value),
            EntryKey::Missing(stream) => self.archive.restore_missing(&services.create_archive_view(), stream, &value),
            // The transaction that deletes it also stores the loss.
            EntryKey::Restored => services.persistence.write_entry(key),
            _ => {}
        }
    }

    fn encode_entry(&self, _services: &Services, key: &EntryKey) -> Option<Vec<u8>> {
        match key {
            EntryKey::Intent(name) => self.upload_requester.intents().encode_entry(name),
            EntryKey::Missing(stream) => self.archive.encode_missing(*stream),
            _ => None,
        }
    }

    fn handle_request(&mut self, services: &mut Services, id: RequestId, request: Request) {
        self.upload_requester.handle_request(services, id, request);
    }

    fn list_intents(&self, now: Timestamp) -> Vec<Intent> {
        self.upload_requester.intents().iter_current(now).cloned().collect()
    }

    fn finish_start(&mut self, services: &mut Services) {
        claims::restore_pending_headers(&mut self.archive, services);
        self.apply_archive_changes(services);
        self.backlog.insert_restored(services.ledger.filter_unreplicated(services.inventory.held()));
        self.candidates.start_loading(&services.inventory);
    }

    fn handle_tick(&mut self, services: &mut Services) {
        self.archive
            .update_restoration_windows(|station| compute_relay_window_bytes(services, &self.topology, station));
        let has_silent_station = self.silence.poll_silence(services, &self.topology, self.archive.is_recovering());
        self.archive.set_silent_station(has_silent_station);
        claims::handle_tick(&mut self.archive, services);
        self.states.handle_tick(&mut self.archive, services, &self.topology);
        self.backlog.handle_tick(&services.context, &services.ledger, services.inventory.held());
        self.review_backbone(services);
        self.arrival_reporter.handle_tick(&services.context, &mut services.links);
        self.relay.handle_tick(services);
        if self.relay.poll_backup_revival(services, &self.topology) {
            self.archive.revive_newest_page();
        }
        replication::divide_air_time(services);
        self.loader.retry_failed(&mut self.candidates, services.context.now);
        let has_excess_backlog = self.relay.has_excess_backlog();
        if let Some(body) = self.relay_requester.poll_request(
            services,
            &self.topology,
            &self.backlog,
            &self.archive,
            has_excess_backlog,
        ) {
            services.publish_record(RecordKind::RELAY_REQUEST, 0, &body);
        }
        self.upload_requester.handle_tick(services);
        for (robot, activity) in self.activity.poll_activities(services) {
            services.publish_record(
                RecordKind::ACTIVITY,
                *get_robot_subjects(robot).start(),
                &activity.encode_to_vec(),
            );
        }
    }

    fn run_maintenance(&mut self, services: &mut Services) {
        let expired_at = services.context.now - RECENT_CYCLES * services.context.cycle_ms();
        self.bookings.remove_before(expired_at);
        self.placement.remove_before(expired_at);
        self.candidates.trim_index(&services.context, &mut services.inventory);
    }

    fn handle_link_event(&mut self, services: &mut Services, peer: NodeId, event: LinkEvent) {
        if matches!(event, LinkEvent::Opened) {
            self.archive.record_opened_link();
        }
        match event {
            LinkEvent::Opened if services.links[peer].is_backbone() => {
                self.states.expedite_publication();
                self.replication.send_digest(services, peer, false);
                self.update_topology(services);
            }
            LinkEvent::Opened if services.links[peer].peer_role() == Role::Satellite => {
                self.backbone.start_pass(&services.context, peer)
            }
            LinkEvent::Closed(link) => self.close_link(services, link),
            LinkEvent::Refresh if services.links[peer].is_backbone() => {
                self.replication.send_digest(services, peer, true)
            }
            LinkEvent::TransferFailed(transfer) => {
                self.relay.remove_carried(transfer.item.alias);
                self.backbone.record_failed_read(peer, services.context.now);
            }
            LinkEvent::DeliveriesListed(aliases) => self.backbone.record_delivered(peer, aliases),
            LinkEvent::PayloadsUnstored(aliases) => self.relay.remove_unstored(peer, aliases),
            LinkEvent::InventoryReceived(aliases) => {
                let missing =
                    aliases.difference(services.inventory.held()).difference(self.archive.get_retired_payloads());
                if !missing.is_empty() {
                    services.links[peer].send_urgent(Message::Missing(missing.to_encoded()));
                }
            }
            LinkEvent::MessageHandled => claims::check_comparison(&mut self.archive, services, peer),
            LinkEvent::StagingDue { eligible_at } => self.plan_satellite(services, peer, eligible_at),
            LinkEvent::SpareCopiesNeeded(aliases) => self.loader.add_spare(peer, aliases),
            LinkEvent::OfferAnswered { offer, decisions } => {
                for (entry, decision) in offer.entries.iter().zip(decisions) {
                    if *decision == OfferDecision::Held {
                        services.take_custody(entry.alias());
                    } else if *decision == OfferDecision::NoSpace {
                        self.archive.record_refused(entry.alias());
                    } else if decision.is_grant() && entry.get_class() != TransferClass::Archive {
                        self.relay.add_relayed(entry.alias());
                    }
                }
            }
            // The receipts for what the satellite has just delivered let it evict that.
            LinkEvent::OfferRefused if self.relay.is_relaying(peer) => {
                services.links[peer].exchange_mut().skip_announcement_delay()
            }
            LinkEvent::PayloadSent(transfer) if transfer.priority.class == TransferClass::Replication => {
                self.relay.add_carried(peer, transfer.item.alias)
            }
            _ => {}
        }
    }

    fn prepare_message(&mut self, services: &mut Services, peer: NodeId, message: &mut Message) -> MessageStatus {
        claims::prepare_message(&mut self.archive, services, peer, message)
    }

    fn handle_message(&mut self, services: &mut Services, peer: NodeId, message: Message) -> Result<(), ProtocolError> {
        match message {
            _ if !services.links[peer].is_backbone() => {}
            Message::Digest(digest) => {
                if !self.backbone.is_behind(peer) {
                    replication::promote_waiting(&services.context, &mut services.links[peer]);
                }
                self.replication.receive_digest(services, peer, &digest)
            }
            Message::Inventory(inventory) => {
                let listed = inventory.aliases.to_set()?;
                let mut missing = replication::collect_missing(services.inventory.held(), inventory.bucket, &listed);
                claims::remove_settled_streams(services, &listed, &mut missing);
                let last_copies = services.ledger.filter_unsaved(&missing.difference(&self.backlog.members()));
                self.loader.update_missing(peer, &listed, &missing, &last_copies);
                record_archived(&mut services.links[peer], &listed, Some(inventory.bucket));
            }
            Message::Stored(aliases) if self.backbone.is_slow(peer) => {
                self.receive_arrivals(services, peer, &aliases.to_set()?)
            }
            Message::Neighbors(neighbors) => {
                self.topology.receive_neighbors(&services.context, peer, &neighbors);
                replication::receive_neighbors(&services.context, &mut services.links, peer, &neighbors);
                let stations = neighbors.stations.iter().map(|station| NodeId(*station as u16));
                services.headers.set_station_neighbors(peer, stations.collect());
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_inventory_change(&mut self, services: &mut Services, change: InventoryChange) {
        match change {
            InventoryChange::Stored { stored, is_new } => {
                let link = stored.sender.and_then(|sender| services.links.get_mut(sender));
                if let Some(link) = link.filter(|link| stored.is_complete && !link.is_backbone()) {
                    self.relay.add_received(link.peer(), stored.item.alias);
                    if link.peer_role() == Role::Satellite {
                        self.archive.expedite_receipts(self.expedited_receipts.add_delivery(link, &stored.item));
                    }
                }
                if is_new {
                    self.add_item(services, stored);
                }
            }
            InventoryChange::Corrupted(corrupt) => {
                self.relay.remove_carried(corrupt.alias);
                if corrupt.was_whole {
                    self.archive.record_lost(corrupt.alias, services.context.now);
                }
            }
            InventoryChange::Loaded(items) => match self.loader.finish_load(items, &services.inventory) {
                Some(LoadPurpose::Link(peer, key)) => self.enqueue_loaded(services, peer, key, items),
                Some(LoadPurpose::Index) => {
                    self.candidates.finish_batch(
                        &services.context,
                        &mut services.inventory,
                        &mut self.flood_order,
                        items,
                        |alias| self.archive.is_readable(alias),
                    );
                }
                Some(LoadPurpose::Named) => {
                    let Services { context, links, named_payloads, .. } = services;
                    items.iter().for_each(|item| named_payloads.submit_item(context, links, item));
                }
                None => {}
            },
            InventoryChange::RetiredLoaded { request: RetiredRequest::Archive, rows } => {
                self.archive.finish_lookup(&services.create_archive_view(), rows);
                self.apply_archive_changes(services);
            }
            InventoryChange::RetiredLoaded { request: RetiredRequest::CandidateIndex, rows } => {
                self.candidates.finish_page(rows, services.context.now);
            }
            InventoryChange::Committed { is_durable } => {
                self.upload_requester.finish_commit(services, is_durable);
                if self.archive.finish_commit(is_durable, services.context.now) {
                    self.expedited_receipts.announce_receipts(&mut services.links);
                }
                self.apply_archive_changes(services);
            }
            InventoryChange::VerificationChanged { aliases, is_verified } => {
                self.archive.set_verified(aliases, is_verified)
            }
            InventoryChange::CapacityChanged => {}
        }
    }

    fn set_unreadable(&mut self, services: &mut Services, unreadable: &cairn_model::storage::Unreadable) {
        if self.archive.set_unreadable(&services.create_archive_view(), unreadable) {
            services.inventory.rebuild_index(services.context.fleet());
            self.handle_fleet_change(services, true);
        }
        self.apply_archive_changes(services);
    }

    fn set_unindexed_packs(&mut self, services: &mut Services, has_unindexed_packs: bool) {
        let has_unindexed_packs = has_unindexed_packs || services.inventory.is_rebuilding();
        self.archive.set_unindexed_packs(&services.create_archive_view(), has_unindexed_packs);
        self.apply_archive_changes(services);
    }

    fn handle_record_change(&mut self, services: &mut Services, change: RecordChange) {
        state::check_record(services, &change);
        match change {
            RecordChange::Accepted { record } if record.key.kind == RecordKind::BOOKING => {
                self.apply_booking(services, &record)
            }
            RecordChange::Accepted { record } if record.key.kind == RecordKind::STATION_STATE => {
                self.states.receive_state(&mut self.archive, services, &record)
            }
            RecordChange::Accepted { record } => {
                if record.key.kind == RecordKind::RECEIPT {
                    self.relay.record_receipt();
                }
                claims::handle_record(&mut self.archive, services, &record)
            }
            RecordChange::OwnClaimReceived { record, is_newer } => {
                if is_newer {
                    claims::read_pending_headers(services, &record);
                }
                self.archive.handle_own_record(&services.create_archive_view(), &record, is_newer);
                if is_newer && record.key.kind == RecordKind::INCARNATIONS {
                    verify_named_losses(services, &record);
                }
            }
        }
    }

    fn handle_fleet_change(&mut self, services: &mut Services, has_new_values: bool) {
        self.topology.compute_routes(&services.context);
        self.archive.handle_fleet_change(&services.create_archive_view());
        self.states.check_validity(services);
        if has_new_values {
            self.flood_order = FloodOrder::default();
            self.handle_candidate_change(services);
            self.candidates.start_loading(&services.inventory);
        }
    }

    fn handle_candidate_change(&mut self, _: &mut Services) {
        self.redundant_loads = RedundantLoads::default();
        self.placement.clear_layers();
    }

    fn update_custody(&mut self, services: &mut Services) {
        self.apply_archive_changes(services);
    }

    fn start_commit(&mut self, services: &Services, transaction: &mut Transaction) {
        self.upload_requester.intents_mut().start_commit();
        self.archive.start_commit(&services.create_archive_view(), transaction);
    }

    fn poll_load(&mut self, services: &mut Services) -> Option<AliasSet> {
        if let Some(selection) = self.candidates.poll_page(services.context.now) {
            services.actions.push(Action::LoadRetired { request: RetiredRequest::CandidateIndex, selection });
        }
        let named = self.loader.start_named_load(|| services.named_payloads.poll_load(services.context.now));
        named.or_else(|| {
            self.loader.poll_load(
                &services.context,
                &services.links,
                &self.backlog,
                &mut self.relay,
                &mut self.candidates,
            )
        })
    }

    /// A station evicts only the prefixes of interrupted transfers (invariant I5).
    fn make_space(&mut self, services: &mut Services, request: SpaceRequest) -> SpaceStatus {
        let now = services.context.now;
        if let Some(shortfall) = services.eviction.find_shortfall(&services.inventory, request, now) {
            let ranked = services.eviction.rank_victims(
                &services.context,
                &services.inventory,
                request.class,
                |_| 0.0,
                |_| Some(Tier::Unreserved),
                |_| None,
            );
            if services.eviction.check_ranking(&ranked, shortfall, now) {
                services.evict_victims(services.select_victims(&ranked, shortfall.needed_bytes));
            }
        }
        services.get_space_status()
    }

    fn get_offer_limits(&self, _services: &Services, _peer: NodeId) -> OfferLimits<'_> {
        OfferLimits { declined: Some(self.archive.get_retired_payloads()), ..OfferLimits::default() }
    }

    fn postpones_offers(&self, services: &Services, peer: NodeId) -> bool {
        let link = &services.links[peer];
        let idle_since = link.receiver().last_payload_at().unwrap_or(link.opened_at());
        link.peer_role() == Role::Satellite && self.backbone.must_wait(idle_since, services.context.now)
    }

    fn list_records(&self, services: &mut Services, satellite: NodeId) -> Vec<RecordVersion> {
        let cycle_ms = services.context.cycle_ms();
        let is_relaying = if self.relay.is_outage() {
            reaches_remote_station(&services.context, &self.topology, satellite)
        } else {
            has_live_remote_station(services, &self.topology)
                || !collect_targets(&services.context, &services.records).stations.is_empty()
        };
        if is_relaying || iter_coming_contacts(&services.context, satellite, Role::Satellite, cycle_ms).next().is_some()
        {
            // The satellite carries all records, for remote stations or for other satellites.
            // A field report would take the uplink from deliveries, so it goes only to an author that must sign above it.
            return list_versions(&services.records, |received| match received.record.key {
                key if key.kind == RecordKind::FIELD_REPORT => is_postdated(&services.context, &received.record),
                key => !is_holder_report(key),
            });
        }
        let Services { context, records, ledger, links, .. } = services;
        let link = &links[satellite];
        let mut announcement = Announcement::new(context, records, ledger);
        announcement.add_records(FLEET_KINDS.into_iter().flat_map(|kind| records.iter_kind(kind)));
        // The health record tells stations across a partition that this one is alive.
        announcement
            .add_records(records.get_singleton(RecordKind::HEALTH, context.id()).map(|received| &received.record));
        let robots: BTreeSet<_> = if context.config.plan.has_contact(context.id(), satellite, link.opened_at()) {
            let passes =
                iter_coming_contacts(context, satellite, Role::Robot, compute_staging_horizon_ms(context, satellite));
            passes.map(|contact| contact.get_peer(satellite)).collect()
        } else {
            // The clock or the plan is wrong, so the satellite may pass any robot.
            context.fleet().iter_role(Role::Robot).collect()
        };
        robots.into_iter().for_each(|robot| announcement.add_robot_records(robot, records.get_demand(robot)));
        link.peer_state().custody_streams.iter().for_each(|stream| announcement.add_covering_receipts(*stream));
        announcement.into_entries()
    }

    fn get_claim_audit(&self, services: &Services) -> ClaimAudit {
        claims::get_claim_audit(&self.archive, services)
    }

    fn await_station(&mut self, station: NodeId) {
        self.archive.await_station(station);
    }

    fn get_archive(&self) -> Option<&Archive> {
        Some(&self.archive)
    }

    fn list_carriers(&self, _services: &Services, alias: Alias) -> Vec<NodeId> {
        self.bookings
            .iter_carriers()
            .filter(|(_, aliases)| aliases.contains(alias))
            .map(|(carrier, _)| carrier)
            .chain(self.placement.iter_holders(alias))
            .collect()
    }
}

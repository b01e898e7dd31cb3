//! The state machine's entry points. Each submodule implements one of its concerns.

mod activity;
mod air_time;
mod carrier;
mod custody;
mod delivery;
mod eviction;
mod gossip;
mod intents;
mod leases;
mod link;
mod loading;
mod persistence;
mod receipts;
mod reception;
mod relay;
mod replication;
mod staging;
mod stocking;
mod upload;
mod views;

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::storage::{RestoredState, get_capacity_bytes};

pub(crate) use self::relay::RelayLink;
use crate::config::NodeConfig;
use crate::driver::{Action, Event, Job, JobRunner};
use crate::holdings::Holdings;
use crate::planner::bookings::Bookings;
use crate::planner::flood::FloodOrder;
use crate::planner::index::TileIndex;
use crate::record_table::RecordTable;
use crate::session::Session;
use crate::session_table::SessionTable;
use crate::status::Counters;
use crate::timer::Timer;

const MAINTENANCE_PERIOD_MS: i64 = 600_000;

/// One robot, satellite or station.
pub struct Node {
    config: NodeConfig,
    role: Role,
    /// The time of the call in progress.
    now: Timestamp,
    started_at: Timestamp,
    entropy: blake3::OutputReader,
    job_runner: JobRunner,
    actions: Vec<Action>,
    sessions: SessionTable,
    subscribers: delivery::Subscribers,
    holdings: Holdings,
    held_summary: Option<Arc<replication::HeldSummary>>,
    index: TileIndex,
    flood_order: FloodOrder,
    records: RecordTable,
    /// Counts changes to `records`.
    record_generation: u64,
    /// Counts those of them that can concern a robot other than their author.
    robot_record_generation: u64,
    bookings: Bookings,
    air_time: air_time::AirTime,
    stock: stocking::Stock,
    carrier: carrier::Carrier,
    custody: custody::CustodyTracker,
    eviction: eviction::EvictionState,
    intents: intents::Intents,
    leases: leases::Leases,
    loader: loading::Loader,
    persistence: persistence::Persistence,
    receipts: receipts::ReceiptIssuer,
    reception: reception::Reception,
    relay: relay::Relay,
    counters: Counters,
    last_contact_at: Option<Timestamp>,
    maintenance_timer: Timer,
    health_timer: Timer,
    activity_timer: Timer,
}

impl Node {
    pub fn new(config: NodeConfig, restored: RestoredState, now: Timestamp) -> Self {
        let mut holdings = Holdings::default();
        holdings.capacity_bytes = get_capacity_bytes(config.storage_bytes);
        let mut node = Self {
            role: config.fleet.nodes[config.id.index()].role,
            now,
            started_at: now,
            entropy: blake3::Hasher::new_keyed(&config.seed).finalize_xof(),
            job_runner: |jobs| jobs.into_iter().for_each(|job| job()),
            actions: Vec::new(),
            sessions: SessionTable::default(),
            subscribers: Default::default(),
            holdings,
            held_summary: None,
            index: TileIndex::default(),
            flood_order: FloodOrder::default(),
            records: RecordTable::default(),
            record_generation: 0,
            robot_record_generation: 0,
            bookings: Bookings::default(),
            air_time: Default::default(),
            stock: Default::default(),
            carrier: Default::default(),
            custody: Default::default(),
            eviction: Default::default(),
            intents: Default::default(),
            leases: Default::default(),
            loader: Default::default(),
            persistence: Default::default(),
            receipts: Default::default(),
            reception: Default::default(),
            relay: Default::default(),
            counters: Counters::default(),
            last_contact_at: None,
            maintenance_timer: Timer::started_at(now),
            health_timer: Timer::default(),
            activity_timer: Timer::started_at(now),
            config,
        };
        node.restore_state(restored);
        node
    }

    /// Lets a driver that has threads shorten planning and eviction. No result depends on it.
    pub fn set_job_runner(&mut self, job_runner: JobRunner) {
        self.job_runner = job_runner;
    }

    pub fn handle_event(&mut self, now: Timestamp, event: Event) {
        self.now = now;
        match event {
            Event::Tick => self.handle_tick(),
            Event::LinkOpened { peer } => self.open_link(peer),
            Event::LinkClosed { peer } => self.close_link(peer),
            Event::Message { peer, bytes } => self.handle_message(peer, bytes),
            Event::PutRequested { request, size_bytes } => self.request_put(request, size_bytes),
            Event::Stored { item, range, is_complete, class, sender } => {
                self.handle_stored(&item, &range, is_complete, class, sender)
            }
            Event::StoreFailed { alias, sender } => self.handle_store_failure(alias, sender),
            Event::Corrupted { alias, size_bytes } => self.handle_corruption(alias, size_bytes),
            Event::Committed { is_durable } => self.finish_commit(is_durable),
            Event::DeletionsDeferred { aliases } => self.persistence.defer_deletions(&aliases),
            Event::DeletionsDue { aliases } => self.resume_deletions(&aliases),
            Event::Loaded { items } => self.finish_load(&items),
            Event::IntentDeclared { request, intent } => self.declare_intent(request, intent),
            Event::IntentWithdrawn { request, name } => self.withdraw_intent(request, name),
            Event::PositionReported { request, position } => self.report_position(request, position),
            Event::OperatorRecordsPublished { request, records } => self.publish_operator_records(request, records),
            Event::Pinned { aliases } => self.eviction.pin(aliases, now),
            Event::FleetChanged { fleet } => self.change_fleet(fleet),
            Event::PlanChanged { plan } => {
                self.config.plan = plan;
                self.sessions.values_mut().for_each(|session| session.reset_budget(&self.config, now));
            }
        }
    }

    /// Appends the actions that earlier calls caused.
    pub fn poll_actions(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        self.now = now;
        self.update_custody();
        self.start_commit();
        self.start_load();
        actions.append(&mut self.actions);
        for session in self.sessions.drain_modified().filter(|session| session.needs_flush) {
            self.counters.control_bytes_sent += session.flush(now, actions);
        }
    }

    fn handle_tick(&mut self) {
        if self.maintenance_timer.poll(self.now, MAINTENANCE_PERIOD_MS) {
            self.remove_expired_records();
            self.cancel_stale_reservations();
            self.trim_index();
        }
        if self.role == Role::Station {
            self.issue_receipts();
            self.publish_activity();
            self.rank_stock();
        }
        if self.role == Role::Satellite {
            self.restore_headroom();
        }
        self.remove_expired_intents();
        if !self.sessions.is_empty() {
            self.publish_health();
        }
        let mut due_peers = Vec::new();
        for session in self.sessions.values_mut() {
            session.handle_tick(&self.config, self.now);
            let is_backbone = self.role == Role::Station && session.peer_role == Role::Station;
            if !is_backbone || replication::poll_reconciliation(session, &self.config, self.now) {
                due_peers.push(session.peer);
            }
        }
        for peer in due_peers {
            self.with_session(peer, Self::refresh_link);
        }
    }

    fn change_fleet(&mut self, fleet: Arc<Fleet>) {
        let previous = std::mem::replace(&mut self.config.fleet, fleet.clone());
        if previous.model != fleet.model || previous.retractions != fleet.retractions {
            self.index = self.index.rebuild(&fleet);
        }
        for peer in self.sessions.list_peers().into_iter().filter(|peer| fleet.get_role(*peer).is_none()) {
            self.reject_link(peer, "the manifest revokes the peer".into());
        }
        self.records.invalidate_evidence();
        self.review_all_custody();
    }

    /// Runs `operation` on the link to `peer`, which is absent from `sessions` meanwhile.
    fn with_session<T>(&mut self, peer: NodeId, operation: impl FnOnce(&mut Self, &mut Session) -> T) -> Option<T> {
        let mut session = self.sessions.detach(&peer)?;
        let result = operation(self, &mut session);
        session.needs_flush = true;
        self.sessions.insert(session);
        Some(result)
    }

    fn for_each_session(&mut self, mut operation: impl FnMut(&mut Self, &mut Session)) {
        for peer in self.sessions.list_peers() {
            self.with_session(peer, &mut operation);
        }
    }

    /// Returns `operation` of each chunk of `inputs`, computed in one job each.
    fn map_chunks<T: Sync, R: Send>(
        &self,
        inputs: &[T],
        chunk_length: usize,
        operation: impl Fn(&[T]) -> R + Sync,
    ) -> Vec<R> {
        let (chunks, operation) = (inputs.chunks(chunk_length), &operation);
        let mut results: Vec<_> = chunks.clone().map(|_| None).collect();
        let jobs = results.iter_mut().zip(chunks);
        (self.job_runner)(
            jobs.map(|(result, chunk)| -> Job { Box::new(move || *result = Some(operation(chunk))) }).collect(),
        );
        results.into_iter().flatten().collect()
    }

    fn generate_nonce(&mut self) -> u64 {
        let mut bytes = [0; 8];
        self.entropy.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    fn get_cycle_ms(&self) -> i64 {
        self.config.fleet.cycle_ms
    }
}

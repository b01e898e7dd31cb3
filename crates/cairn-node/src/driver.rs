//! The thread that owns the state machine: it passes events in and performs the actions that come out.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cairn_core::Node;
use cairn_core::beam::{BeamBacklog, BeamTransfer, LinkBacklog, Turn};
use cairn_core::driver::{Action, Event, RequestError, RequestId, Transfer};
use cairn_core::status::DriverReport;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::geometry::estimate_cell_count;
use cairn_model::message::Message;
use cairn_model::record::{Record, Signer};
use cairn_model::storage::Transaction;
use cairn_store::StoreError;
use tokio::sync::{Semaphore, oneshot};

use crate::area_intents::list_moved_intents;
use crate::capacity::TieredBytes;
use crate::event_log::NodeEvent;
use crate::first_contacts::FirstContacts;
use crate::fleet::delegation::get_delegation_key;
use crate::fleet::{Assembler, Changes, ReceivedManifest};
use crate::handle::{NodeHandle, Pass, Refusal, Snapshot};
use crate::headers::{send_headers, write_headers};
use crate::link::{BeamJob, GroupSender, Link};
use crate::missed_passes::MissedPassCounter;
use crate::put::Admission;

/// Bounds how long the actions of the first command in a batch are delayed.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(3);
/// Ticks rank arrivals, on which the first payloads of a new link can depend.
const STARTING_TICK_INTERVAL_MS: i64 = 50;
const STARTING_PERIOD_MS: i64 = 1000;
const LINKED_TICK_INTERVAL_MS: i64 = 1000;
const IDLE_TICK_INTERVAL_MS: i64 = 20_000;
const MIN_REAL_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// Headers use at most this many blocking threads. Payloads share the pool, and must not queue behind a message of
/// headers for each link.
const MAX_HEADER_JOB_COUNT: usize = 2;
/// About 150 km² at resolution 10. A demand includes the cells of a larger area.
const MAX_PREPARED_CELL_COUNT: u64 = 10_000;

pub(crate) type Command = Box<dyn FnOnce(&mut Driver) + Send>;
type Reply = oneshot::Sender<Result<Option<Admission>, RequestError>>;

/// The messages that cause a plan, most urgent first. When hundreds of robots arrive at once, their plans take seconds,
/// so they wait while any other command does. A link's first payload then waits for no other robot's whole demand.
#[derive(Clone, Copy)]
pub(crate) enum Deferral {
    OpeningDemand,
    /// Any bulk message of a robot, so that they stay in order.
    BulkMessage,
}

pub(crate) struct Driver {
    pub node: Node,
    pub is_stopping: bool,
    handle: NodeHandle,
    assembler: Assembler,
    received_manifest: ReceivedManifest,
    /// Runs index reads on its blocking threads.
    runtime: tokio::runtime::Handle,
    header_job_limit: Arc<Semaphore>,
    links: HashMap<NodeId, Arc<Link>>,
    /// The peers of `links` that have not sent a message yet, apart from the request that can precede a refusal.
    unaccepted_peers: HashSet<NodeId>,
    /// By [`Deferral`].
    deferred_commands: [VecDeque<Command>; 2],
    replies: HashMap<RequestId, Reply>,
    next_request: RequestId,
    missed_passes: MissedPassCounter,
    /// Only a station has them.
    first_contacts: Option<FirstContacts>,
}

impl Driver {
    /// Performs the node's first actions. `node` has the fleet and the plan of `assembler`.
    pub fn new(
        node: Node,
        handle: NodeHandle,
        assembler: Assembler,
        received_manifest: ReceivedManifest,
        first_contacts: Option<FirstContacts>,
        runtime: tokio::runtime::Handle,
    ) -> Self {
        let mut driver = Self {
            missed_passes: MissedPassCounter::new(handle.id, handle.now()),
            node,
            is_stopping: false,
            handle,
            assembler,
            received_manifest,
            first_contacts,
            runtime,
            header_job_limit: Arc::new(Semaphore::new(MAX_HEADER_JOB_COUNT)),
            links: HashMap::new(),
            unaccepted_peers: HashSet::new(),
            deferred_commands: Default::default(),
            replies: HashMap::new(),
            next_request: 0,
        };
        // A link can open before the first tick, and its health record is the last for ten minutes.
        driver.update_driver_report();
        driver.complete_fleet();
        driver.update_superseded_pages();
        driver.remove_void_records();
        driver.prune_unlisted_peers(false);
        driver.perform_actions();
        driver.update_area_intents();
        driver.prepare_areas();
        driver.update_first_contacts();
        driver
    }

    pub fn run_commands(mut self, commands: &mpsc::Receiver<Command>) {
        let mut ticked_at: Option<Instant> = None;
        while !self.is_stopping {
            let interval = self.get_tick_interval();
            let get_tick_delay = || ticked_at.map_or(Duration::ZERO, |time| interval.saturating_sub(time.elapsed()));
            let is_idle = self.deferred_commands.iter().all(VecDeque::is_empty);
            let first = commands.recv_timeout(if is_idle { get_tick_delay() } else { Duration::ZERO });
            let started_at = Instant::now();
            for command in first.into_iter().chain(commands.try_iter()) {
                command(&mut self);
                if started_at.elapsed() >= MAX_BATCH_DURATION {
                    break;
                }
            }
            if let Some(command) = self.deferred_commands.iter_mut().find_map(VecDeque::pop_front) {
                self.perform_actions();
                command(&mut self);
            }
            if get_tick_delay().is_zero() {
                ticked_at = Some(Instant::now());
                self.update_driver_report();
                self.handle_event(Event::Tick);
            }
            self.perform_actions();
        }
    }

    /// One deferred command runs after each batch of the others.
    pub fn defer_command(&mut self, deferral: Deferral, command: Command) {
        self.deferred_commands[deferral as usize].push_back(command);
    }

    pub fn update_driver_report(&mut self) {
        let snapshot = self.handle.snapshot.load();
        let now = self.handle.now();
        let TieredBytes { remote_bytes, releasable_bytes } = self.handle.reported_capacity.get_tiered_bytes();
        self.node.set_driver_report(DriverReport {
            remote_bytes,
            releasable_bytes,
            manifest_number: snapshot.manifest_number,
            manifest_version_sum: Some(snapshot.operator_pages.get_manifest_pages().sum_versions()),
            plan_number: snapshot.plan_number,
            missed_pass_count: self.missed_passes.update_count(now, &snapshot.plan, &snapshot.recent_passes),
            unidentified_loss_count: self.handle.reported_capacity.unidentified_loss_count.load(Ordering::Relaxed),
            repeat_count: self.handle.reported_capacity.repeat_count.load(Ordering::Relaxed),
            nominal_capacity_bytes: Some(self.handle.reported_capacity.nominal_bytes),
            // The state machine adds what it knows of the clocks.
            ..DriverReport::default()
        });
    }

    /// See [`FirstContacts::update_times`]. The result is empty except on a station.
    pub fn update_first_contacts(&mut self) -> Vec<Option<Timestamp>> {
        let (snapshot, now) = (self.handle.get_snapshot(), self.handle.now());
        let update_times = |contacts: &mut FirstContacts| contacts.update_times(&snapshot.fleet, &snapshot.plan, now);
        self.first_contacts.as_mut().map(update_times).unwrap_or_default()
    }

    fn get_tick_interval(&self) -> Duration {
        let is_starting = |pass: &Pass| (0..STARTING_PERIOD_MS).contains(&(self.handle.now() - pass.opened_at));
        let interval_ms = if self.links.is_empty() {
            IDLE_TICK_INTERVAL_MS
        } else if self.handle.snapshot.load().recent_passes.last().is_some_and(is_starting) {
            STARTING_TICK_INTERVAL_MS
        } else {
            LINKED_TICK_INTERVAL_MS
        };
        self.handle.reporter.clock.to_real_duration(interval_ms).max(MIN_REAL_TICK_INTERVAL)
    }

    pub fn handle_event(&mut self, mut event: Event) {
        if let Event::OperatorRecordsPublished { records, .. } = &mut event {
            self.prepare_pages(records);
        }
        if let Event::Message { peer, ref bytes } = event
            && self.unaccepted_peers.contains(&peer)
            && !matches!(Message::parse(bytes.clone()), Ok(Some(Message::Request(_))))
        {
            self.unaccepted_peers.remove(&peer);
            self.update_snapshot(|snapshot, _| snapshot.accept_pass(peer));
        }
        if matches!(event, Event::Committed { is_durable: true }) {
            self.received_manifest.finish_commit();
        }
        self.record_streams(&event);
        let is_quarantine = matches!(event, Event::Corrupted { .. });
        self.node.handle_event(self.handle.now(), event);
        if is_quarantine {
            self.publish_catching_up();
            self.handle.store.acknowledge_quarantine();
        }
        let pages = self.node.poll_membership_pages();
        if !pages.is_empty() {
            pages.into_iter().for_each(|action| self.perform_action(action));
            self.apply_operator_changes();
        }
    }

    /// Lets the state machine verify `pages` under a delegation among them, and forward that first. Removes the void ones, which a
    /// bundle or an archive can have.
    fn prepare_pages(&self, pages: &mut Vec<Record>) {
        self.handle.keyring.update_delegation(&*pages);
        pages.retain(|page| !self.handle.keyring.is_void(page.key, page.version));
        pages.sort_by_key(|page| page.key != get_delegation_key());
    }

    /// Completes the retractions for the streams that `event` has added to the store, before the state machine decides on them.
    fn record_streams(&mut self, event: &Event) {
        match event {
            Event::Stored { item, is_complete: true, .. } => self.assembler.record_stream(item.alias.stream),
            Event::HeadersWritten { result: Some(written), .. } => {
                written.headers.iter().for_each(|word| self.assembler.record_stream(StreamId(word.stream)));
            }
            Event::Tick => {}
            _ => return,
        }
        self.complete_fleet();
    }

    fn complete_fleet(&mut self) {
        if self.assembler.complete_fleet(&self.handle.store) {
            self.apply_fleet(self.assembler.get_fleet());
        }
    }

    pub fn start_request(&mut self, build_event: impl FnOnce(RequestId) -> Event, reply: Reply) {
        self.next_request += 1;
        self.replies.insert(self.next_request, reply);
        self.handle_event(build_event(self.next_request));
    }

    /// Returns whether `link` is open, as far as the state machine knows. Input from any other link is dropped.
    pub fn is_current(&self, link: &Arc<Link>) -> bool {
        self.links.get(&link.peer).is_some_and(|current| Arc::ptr_eq(current, link))
    }

    /// Replaces any earlier link to the same peer.
    pub fn open_link(&mut self, link: Arc<Link>) {
        let peer = link.peer;
        self.close_link(peer, "replaced by a new connection");
        self.links.insert(peer, link);
        self.unaccepted_peers.insert(peer);
        self.update_snapshot(|snapshot, now| {
            snapshot.recent_passes.push(Pass { peer, opened_at: now, closed_at: None, is_accepted: false })
        });
        self.handle.reporter.log_events([NodeEvent::LinkOpened { peer }]);
        self.handle_event(Event::LinkOpened { peer });
    }

    pub fn close_link(&mut self, peer: NodeId, reason: &str) {
        if self.remove_link(peer, reason) {
            // Discards what the state machine still had for the old link, before a new one can open.
            self.perform_actions();
        }
    }

    fn remove_link(&mut self, peer: NodeId, reason: &str) -> bool {
        let Some(link) = self.links.remove(&peer) else { return false };
        link.close(reason);
        if self.unaccepted_peers.remove(&peer) {
            self.update_snapshot(|snapshot, refused_at| {
                let refusal = link.get_peer_close_reason().map(|reason| Refusal { peer, refused_at, reason });
                snapshot.discard_pass(peer, refusal);
            });
        } else {
            self.update_snapshot(|snapshot, now| snapshot.close_pass(peer, now));
        }
        self.handle.reporter.log_events([NodeEvent::LinkClosed { peer }]);
        self.handle_event(Event::LinkClosed { peer });
        true
    }

    pub fn poll_transfers(&mut self, link: &Arc<Link>, credit_bytes: u64, unsent_bytes: u64) -> Vec<Transfer> {
        let (peer, mut transfers) = (link.peer, Vec::new());
        if self.is_current(link) {
            self.node.poll_transfers(self.handle.now(), peer, credit_bytes, unsent_bytes, &mut transfers);
        }
        self.handle.reporter.log_events(transfers.iter().map(|transfer| build_polled_event(peer, transfer, false)));
        transfers
    }

    /// Queues the transfers that start on this satellite's beam. See [`Node::poll_beam`].
    pub fn poll_beam(&mut self, horizon_ms: f64, group: &GroupSender) -> bool {
        let Some(beam_rate) = self.links.values().find_map(|link| link.get_beam_rate()) else { return false };
        let to_node_rate = |real_rate| real_rate / self.handle.reporter.clock.speed() / 1e3;
        let get_backlog = |link: &Arc<Link>| {
            let (unsent_bytes, rate) = link.outbox.get_backlog();
            let (peer, (_, turn)) = (link.peer, link.outbox.get_waiting_bytes());
            let backlog = LinkBacklog { peer, unsent_bytes: unsent_bytes as u64, rate: to_node_rate(rate), turn };
            (unsent_bytes > 0 || rate == 0.0).then_some(backlog)
        };
        let mut links = Vec::from_iter(self.links.values().filter(|link| link.is_on_beam()).filter_map(get_backlog));
        links.sort_unstable_by_key(|link| link.peer);
        let (snapshot, mut transfers) = (group.get_snapshot(), Vec::new());
        let group_backlog = snapshot.as_ref().map(|snapshot| snapshot.to_backlog());
        let backlog = BeamBacklog { rate: to_node_rate(beam_rate), horizon_ms, links: &links, group: group_backlog };
        let has_grants = self.node.poll_beam(self.handle.now(), &backlog, &mut transfers);
        let transmissions = || transfers.chunk_by(|left, right| left.turn == right.turn && left.turn != Turn::FIRST);
        self.handle.reporter.log_events(
            transmissions().flat_map(|started| {
                started.iter().map(|it| build_polled_event(it.peer, &it.transfer, started.len() > 1))
            }),
        );
        for started in transmissions() {
            let BeamTransfer { ref transfer, turn, .. } = started[0];
            match &Vec::from_iter(started.iter().filter_map(|it| self.links.get(&it.peer).cloned()))[..] {
                [link] => link.outbox.push_beam_job(BeamJob::Transfer(transfer.clone()), turn),
                links => group.start_multicast(transfer, turn, links),
            }
        }
        has_grants
    }

    pub fn report_failed_transfer(&mut self, link: &Arc<Link>, transfer: Transfer) {
        if self.is_current(link) {
            self.handle_event(Event::TransferFailed { peer: link.peer, transfer });
        }
    }

    /// Notes the refusal of `peer`, which has a certificate of the fleet and was not in the manifest. Unless its answer has
    /// shown that it is not in service, this node may have lost the manifest, and with it stations that hold more.
    pub fn record_unlisted_peer(&mut self, peer: NodeId, may_be_in_service: bool) {
        self.update_snapshot(|snapshot, _| {
            snapshot.unlisted_peers.retain(|unlisted| *unlisted != peer);
            if may_be_in_service && snapshot.fleet.get_role(self.handle.id) == Some(Role::Station) {
                snapshot.unlisted_peers.push(peer);
            }
        });
        self.prune_unlisted_peers(false);
    }

    /// Removes the unlisted peers that the manifest has come to list, and the others too if the operator has just confirmed that
    /// it `is_current`. The state machine goes on to wait for those that are stations.
    pub fn prune_unlisted_peers(&mut self, is_current: bool) {
        let fleet = self.handle.get_snapshot().fleet.clone();
        let mut peers = self.handle.get_snapshot().unlisted_peers.clone();
        for peer in peers.extract_if(.., |peer| is_current || peer.index() < fleet.nodes.len()) {
            if fleet.get_role(peer) == Some(Role::Station) {
                self.node.await_station(peer);
            }
        }
        self.node.set_manifest_outdated(!peers.is_empty());
        self.update_snapshot(|snapshot, _| snapshot.unlisted_peers = peers);
    }

    /// Applies authentic `pages` of the manifest, whatever their versions.
    pub fn merge_pages(&mut self, pages: Vec<Record>) {
        pages.into_iter().for_each(|page| self.perform_action(Action::ApplyOperatorRecord(page)));
        self.apply_operator_changes();
    }

    fn publish_catching_up(&mut self) {
        let is_catching_up = self.node.is_catching_up() || !self.handle.snapshot.load().unlisted_peers.is_empty();
        if is_catching_up != self.handle.snapshot.load().is_catching_up {
            self.update_snapshot(|snapshot, _| snapshot.is_catching_up = is_catching_up);
        }
    }

    /// Repeats until there are none, because an action can cause further events.
    fn perform_actions(&mut self) {
        let mut actions = Vec::new();
        loop {
            self.node.poll_actions(self.handle.now(), &mut actions);
            if !Arc::ptr_eq(self.node.header_gaps(), &self.handle.snapshot.load().header_gaps) {
                self.update_snapshot(|snapshot, _| snapshot.header_gaps = self.node.header_gaps().clone());
            }
            if self.node.claim_bounds() != self.handle.snapshot.load().claim_bounds.as_ref() {
                self.update_snapshot(|snapshot, _| snapshot.claim_bounds = self.node.claim_bounds().cloned());
            }
            self.publish_catching_up();
            let (comparison, latest_fix) = (self.node.get_clock_comparison(), self.node.get_latest_fix());
            let snapshot = self.handle.snapshot.load();
            if comparison != snapshot.clock_comparison || latest_fix != snapshot.latest_fix {
                self.update_snapshot(|snapshot, _| {
                    (snapshot.clock_comparison, snapshot.latest_fix) = (comparison, latest_fix)
                });
            }
            let pending_deletions = self.node.list_pending_deletions();
            if pending_deletions != *self.handle.snapshot.load().pending_deletions {
                self.update_snapshot(|snapshot, _| snapshot.pending_deletions = Arc::new(pending_deletions));
            }
            if actions.is_empty() {
                return;
            }
            actions.drain(..).for_each(|action| self.perform_action(action));
            self.apply_operator_changes();
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send { peer, bytes, is_bulk } => {
                if let Some(Err(error)) = self.links.get(&peer).map(|link| link.outbox.push_message(bytes, is_bulk)) {
                    self.remove_link(peer, &error.to_string());
                }
            }
            Action::SendHeaders { peer, aliases, message } => {
                if let Some(link) = self.links.get(&peer).cloned() {
                    let handle = self.handle.clone();
                    self.spawn_header_job(move || send_headers(&handle, &link, &aliases, message));
                }
            }
            Action::WriteHeaders { id, write } => {
                let handle = self.handle.clone();
                self.spawn_header_job(move || write_headers(&handle, id, write));
            }
            Action::TransfersReady { peer } => {
                if let Some(link) = self.links.get(&peer) {
                    link.transfers_ready.notify_one();
                }
            }
            Action::SetAirTimeShare { peer, share } => {
                if let Some(link) = self.links.get(&peer) {
                    link.outbox.set_air_time_share(share);
                }
            }
            Action::CloseLink { peer, reason } => {
                let name = self.handle.get_snapshot().fleet.nodes.get(peer.index()).map(|member| member.name.clone());
                tracing::warn!(peer = peer.0, name, reason, "closing the link after a protocol error");
                self.remove_link(peer, &reason);
            }
            Action::AcceptTransfers { peer } => {
                if let Some(link) = self.links.get(&peer) {
                    link.accept_transfers();
                }
            }
            Action::DiscardTransfers { aliases } => {
                self.links.values().for_each(|link| link.discard_transfers(&aliases));
            }
            Action::PutAdmitted { request, alias } => {
                let admission = Admission { alias, reporter: self.handle.reporter.clone(), stored: None };
                self.send_reply(request, Ok(Some(admission)));
            }
            Action::Completed { request, result } => self.send_reply(request, result.map(|()| None)),
            Action::Commit(transaction) => self.commit_transaction(transaction),
            Action::Load { aliases } => {
                let handle = self.handle.clone();
                self.runtime.spawn_blocking(move || {
                    let items = handle.store.load_items(&aliases);
                    let items = items.inspect_err(|error| tracing::error!(%error, "cannot load items from the index"));
                    handle.reporter.report_event(Event::Loaded { items: items.unwrap_or_default() });
                });
            }
            Action::VerifyPayloads { aliases } => {
                let store = self.handle.store.clone();
                self.runtime.spawn_blocking(move || {
                    crate::scrub::verify_payloads(&store, &aliases)
                        .unwrap_or_else(|error| tracing::error!(%error, "cannot verify payloads"))
                });
            }
            Action::LoadRetired { request, selection } => {
                let handle = self.handle.clone();
                self.runtime.spawn_blocking(move || {
                    let rows = handle.store.load_retired_streams(&selection);
                    let rows = rows.inspect_err(|error| tracing::error!(%error, "cannot load retired streams")).ok();
                    handle.reporter.report_event(Event::RetiredLoaded { request, rows });
                });
            }
            Action::ApplyOperatorRecord(record) => {
                if let Err(error) = self.assembler.apply_record(&record) {
                    tracing::error!(%error, "cannot apply an operator record");
                }
            }
        }
    }

    fn spawn_header_job(&self, job: impl FnOnce() + Send + 'static) {
        let limit = self.header_job_limit.clone();
        self.runtime.spawn(async move {
            let _permit = limit.acquire().await;
            tokio::task::spawn_blocking(job).await
        });
    }

    fn send_reply(&mut self, request: RequestId, result: Result<Option<Admission>, RequestError>) {
        if let Some(reply) = self.replies.remove(&request) {
            let _ = reply.send(result);
        }
    }

    /// Removes the pinned aliases from `deletions` until their pins expire, so that no other change waits for them.
    fn defer_pinned_deletions(&mut self, deletions: &mut AliasSet) {
        let Some((aliases, expires_at)) = self.handle.pins.find_pinned(deletions) else { return };
        deletions.remove_all(&aliases);
        self.handle_event(Event::DeletionsDeferred { aliases: aliases.clone() });
        let reporter = self.handle.reporter.clone();
        self.runtime.spawn(async move {
            tokio::time::sleep_until(expires_at.into()).await;
            reporter.report_event(Event::DeletionsDue { aliases });
        });
    }

    fn commit_transaction(&mut self, mut transaction: Transaction) {
        self.assembler.save_superseded_pages();
        self.received_manifest.start_commit(self.assembler.get_pages());
        self.defer_pinned_deletions(&mut transaction.deletions);
        let reporter = self.handle.reporter.clone();
        let [released, returned, deleted] =
            [&transaction.to_cache, &transaction.to_custody, &transaction.deletions].map(Clone::clone);
        let report_result = move |result: Result<(), StoreError>| {
            match &result {
                Ok(()) => reporter.log_events(
                    (released.iter().map(|alias| NodeEvent::Released { alias }))
                        .chain(returned.iter().map(|alias| NodeEvent::ReturnedToCustody { alias }))
                        .chain(deleted.iter().map(|alias| NodeEvent::Deleted { alias })),
                ),
                Err(error) => tracing::error!(%error, "cannot commit a transaction"),
            }
            reporter.report_event(Event::Committed { is_durable: result.is_ok() });
        };
        self.handle.store.commit_transaction(transaction, report_result);
    }

    fn apply_operator_changes(&mut self) {
        let Changes { fleet, plan } = self.assembler.take_changes();
        if fleet.is_some() || plan.is_some() {
            self.update_snapshot(|snapshot, _| snapshot.operator_pages = self.assembler.get_pages());
            self.remove_void_records();
        }
        if fleet.is_some() {
            tracing::info!(manifest_number = self.assembler.get_manifest_number(), "applied manifest pages");
            self.assembler.complete_fleet(&self.handle.store);
            self.apply_fleet(self.assembler.get_fleet());
            self.update_superseded_pages();
            self.update_area_intents();
            self.prepare_areas();
        }
        if let Some(plan) = plan {
            let number = self.assembler.get_plan_number();
            tracing::info!(plan_number = number, "applied plan pages");
            self.update_first_contacts();
            self.update_snapshot(|snapshot, _| (snapshot.plan, snapshot.plan_number) = (plan.clone(), number));
            self.handle_event(Event::PlanChanged { plan });
        }
    }

    fn apply_fleet(&mut self, fleet: Arc<Fleet>) {
        let number = self.assembler.get_manifest_number();
        self.handle.store.set_fleet(fleet.clone());
        self.update_snapshot(|snapshot, _| (snapshot.fleet, snapshot.manifest_number) = (fleet.clone(), number));
        self.handle_event(Event::FleetChanged { fleet });
        self.prune_unlisted_peers(false);
    }

    fn remove_void_records(&mut self) {
        let pages = self.assembler.get_pages();
        self.node.remove_void_records(|record| pages.iter().any(|page| page == record));
    }

    /// A superseded page can arrive without any transaction, so it is saved here too.
    fn update_superseded_pages(&mut self) {
        self.assembler.save_superseded_pages();
        self.node.set_superseded_pages(self.assembler.get_pages().list_relayed_pages());
    }

    /// Declares again each intent whose area the manifest has redrawn. No client awaits the results.
    fn update_area_intents(&mut self) {
        for intent in list_moved_intents(self.node.list_intents(), &self.handle.get_snapshot().fleet) {
            self.handle_event(Event::IntentDeclared { request: RequestId::MAX, intent });
        }
    }

    /// A satellite computes the cells of the small named areas in the background, because a crowd of robots names
    /// hundreds of them at the start of one pass.
    fn prepare_areas(&self) {
        let fleet = self.handle.get_snapshot().fleet.clone();
        if fleet.get_role(self.handle.id) != Some(Role::Satellite) {
            return;
        }
        // One area at a time, so that a stopping node waits for no more.
        self.runtime.spawn(async move {
            for index in 0..fleet.areas.len() {
                if estimate_cell_count(&fleet.areas[index].geometry, fleet.model.resolution) <= MAX_PREPARED_CELL_COUNT
                {
                    let fleet = fleet.clone();
                    let _ = tokio::task::spawn_blocking(move || fleet.areas[index].get_region().clone()).await;
                }
            }
        });
    }

    fn update_snapshot(&self, update: impl FnOnce(&mut Snapshot, Timestamp)) {
        let mut snapshot = Snapshot::clone(&self.handle.snapshot.load());
        update(&mut snapshot, self.handle.now());
        self.handle.snapshot.store(Arc::new(snapshot));
    }
}

fn build_polled_event(peer: NodeId, transfer: &Transfer, is_multicast: bool) -> NodeEvent {
    let Transfer { item, range, priority, ranked_at, eligible_at } = transfer.clone();
    NodeEvent::TransferPolled {
        peer,
        id_prefix: item.id_prefix,
        alias: item.alias,
        range,
        priority,
        ranked_at,
        eligible_at,
        is_multicast,
    }
}

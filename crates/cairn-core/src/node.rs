//! The state machine's entry points.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::{ClaimBounds, HeaderExtent};
use cairn_model::fix::Fix;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::prefetch::prefetch_value;
use cairn_model::record::{Record, RecordKind};
use cairn_model::storage::RestoredState;
use prost::Message as _;

use crate::beam::{BeamBacklog, BeamTransfer};
use crate::config::NodeConfig;
use crate::context::Context;
use crate::dispatch::{beam, clock, field_reports, fleet, headers, links, offers, storage, supersession, views};
use crate::driver::{Action, BudgetStatus, Event, Intent, JobRunner, RequestError, RequestId, Transfer};
use crate::durability::archive::{Archive, RestoredArchive};
use crate::gossip::send_records;
use crate::inventory::StoredRange;
use crate::persistence::EntryKey;
use crate::progress::Outlook;
use crate::records::spec::is_authentic;
use crate::release_tracker::ReleaseTracker;
use crate::robot::Robot;
use crate::role::{InventoryChange, Request, RoleHandler};
use crate::satellite::Satellite;
use crate::services::Services;
use crate::station::Station;
use crate::status::{
    ArchiveProgress, ClockComparison, CustodyState, DriverReport, Explanation, HEALTH_PERIOD_MS, Health,
    ReceivedHealth, Status,
};
use crate::timer::{Timer, has_elapsed};

const MAINTENANCE_PERIOD_MS: i64 = 600_000;
/// Space that a peer was granted this long ago, and has not used, is freed.
const GRANT_TIMEOUT_MS: i64 = 3_600_000;

/// One robot, satellite or station.
///
/// A driver calls it in this order, with the time of its wall clock:
///
/// 1. [`Self::new`], with what the store holds.
/// 2. [`Self::handle_event`] for any number of events, each followed by [`Self::poll_membership_pages`], and
///    [`Self::poll_transfers`] for each link that can take payloads, or [`Self::poll_beam`] for those in a beam.
/// 3. [`Self::poll_actions`], whose actions it performs in order. Their results return as events in step 2.
///
/// The other methods only report. Equal calls with an equal [`NodeConfig::seed`] give equal actions.
pub struct Node {
    services: Services,
    role: Box<dyn RoleHandler>,
    maintenance_timer: Timer,
    health_timer: Timer,
    /// Whether the clock differed from the peers' in the last health record.
    has_reported_clock_difference: bool,
    release_tracker: ReleaseTracker,
    driver_report: Option<DriverReport>,
    is_manifest_outdated: bool,
}

impl Node {
    pub fn new(config: NodeConfig, mut restored: RestoredState, now: Timestamp) -> Self {
        let entries = std::mem::take(&mut restored.entries);
        let restored_archive = RestoredArchive {
            entry: entries.iter().find(|(key, _)| *key == EntryKey::Archive.to_bytes()).map(|(_, value)| value.clone()),
            retired_item_count: restored.retired_item_count,
            changed_retired_streams: std::mem::take(&mut restored.changed_retired_streams),
            has_new_header_table: restored.headers.state.is_empty(),
            is_rebuilding: restored.is_rebuilding,
            has_damage: restored.has_damage,
            may_be_backup: entries.iter().any(|(key, _)| *key == EntryKey::Restored.to_bytes()),
        };
        let losses = std::mem::take(&mut restored.lost);
        let mut services = Services::new(Context::new(config, now), restored);
        let role_entries = storage::restore_entries(&mut services, entries);
        let mut role: Box<dyn RoleHandler> = match services.context.role {
            Role::Robot => Box::new(Robot::new(&services.context)),
            Role::Satellite => Box::new(Satellite::new(&services.inventory)),
            Role::Station => Box::new(Station::new(&services, restored_archive)),
        };
        role_entries.into_iter().for_each(|(key, value)| role.restore_entry(&mut services, key, value));
        storage::restore_losses(&mut services, &mut *role, losses);
        role.finish_start(&mut services);
        Self {
            services,
            role,
            // A node that restarts often would otherwise never do its maintenance.
            maintenance_timer: Timer::default(),
            health_timer: Timer::default(),
            has_reported_clock_difference: false,
            release_tracker: ReleaseTracker::default(),
            driver_report: None,
            is_manifest_outdated: false,
        }
    }

    /// Lets a driver that has threads shorten planning and eviction. No result depends on it.
    pub fn set_job_runner(&mut self, job_runner: JobRunner) {
        self.services.context.job_runner = job_runner;
    }

    pub fn handle_event(&mut self, now: Timestamp, event: Event) {
        let services = &mut self.services;
        let role = &mut *self.role;
        clock::set_time(services, now);
        match event {
            Event::Tick => self.handle_tick(),
            Event::LinkOpened { peer } => self.open_link(peer),
            Event::LinkClosed { peer } => self.close_link(peer),
            Event::Message { peer, bytes } => {
                if let Err(error) = links::handle_message(services, role, peer, bytes) {
                    self.reject_link(peer, error.to_string());
                }
            }
            Event::PutRequested { request, size_bytes } => {
                role.handle_request(services, request, Request::Put { size_bytes })
            }
            Event::Stored { item, range, is_complete, class, sender } => {
                storage::handle_stored(services, role, &StoredRange { item, range, is_complete, class, sender })
            }
            Event::StoreFailed { alias, sender } => storage::handle_store_failure(services, alias, sender),
            Event::WriteFailed { alias } => storage::handle_write_failure(services, alias),
            Event::Corrupted { alias, size_bytes } => storage::handle_corruption(services, role, alias, size_bytes),
            Event::TransferFailed { peer, transfer } => links::retry_transfer(services, role, peer, transfer),
            Event::CapacityChanged { capacity_bytes } => storage::change_capacity(services, role, capacity_bytes),
            Event::VerificationChanged { aliases, is_verified } => role.handle_inventory_change(
                services,
                InventoryChange::VerificationChanged { aliases: &aliases, is_verified },
            ),
            Event::ReadabilityChanged(unreadable) => role.set_unreadable(services, &unreadable),
            Event::UnindexedPacksChanged { has_unindexed_packs } => {
                role.set_unindexed_packs(services, has_unindexed_packs)
            }
            Event::SupersessionChanged { superseded, items } => {
                supersession::apply_supersession(services, role, superseded, items)
            }
            Event::Committed { is_durable } => storage::finish_commit(services, role, is_durable),
            Event::DeletionsDeferred { aliases } => {
                services.persistence.defer_deletions(&aliases);
                services.inventory.defer_deletions(&aliases, services.context.now);
            }
            Event::DeletionsDue { aliases } => storage::resume_deletions(services, &aliases),
            Event::Loaded { items } if services.context.role != Role::Station => {
                fleet::replace_items(services, role, items)
            }
            Event::RetiredLoaded { request, rows } => {
                role.handle_inventory_change(services, InventoryChange::RetiredLoaded { request, rows });
                self.resume_messages();
            }
            Event::Loaded { items } => role.handle_inventory_change(services, InventoryChange::Loaded(&items)),
            Event::IntentDeclared { request, intent } => {
                role.handle_request(services, request, Request::DeclareIntent(intent))
            }
            Event::IntentWithdrawn { request, name } => {
                role.handle_request(services, request, Request::WithdrawIntent { name })
            }
            Event::PositionReported { request, position } => {
                services.location.submit_report(Fix { time: now, position });
                services.persistence.write_for_request(request, [EntryKey::Position]);
            }
            Event::DownloadBudgetChanged { request, change } => {
                role.handle_request(services, request, Request::ChangeBudget(change))
            }
            Event::OperatorRecordsPublished { request, records } => self.publish_operator_records(request, &records),
            Event::HeadersWritten { id, result } => headers::finish_write(services, role, id, result),
            Event::HeadersSent { peer } => headers::resume_link(services, peer),
            Event::Pinned { aliases } => services.eviction.pin_payloads(aliases, now),
            Event::GroundEntered { entry, region } => field_reports::record_entry(services, role, *entry, &region),
            Event::FleetChanged { fleet } => self.change_fleet(fleet),
            Event::PlanChanged { plan } => {
                services.context.config.plan = plan;
                services.links.iter_mut().for_each(|link| link.scheduler_mut().reset_budget(&services.context));
                fleet::refresh_open_links(services, role);
            }
        }
    }

    /// Takes the [`Action::ApplyOperatorRecord`]s of keys and revocations out of the pending actions. The driver performs
    /// them, and reports `FleetChanged`, before any other call: the next record or eviction may depend on them.
    pub fn poll_membership_pages(&mut self) -> Vec<Action> {
        let is_membership_page =
            |action: &mut Action| matches!(action, Action::ApplyOperatorRecord(page) if page.key.is_membership_page());
        self.services.actions.extract_if(.., is_membership_page).collect()
    }

    /// Names the lower versions of the manifest's pages that are still in force, because the highest ones are from an old
    /// backup. No peer requests a lower version, so each is sent once on every link, ahead of any requested record.
    pub fn set_superseded_pages(&mut self, pages: Vec<Record>) {
        let services = &mut self.services;
        let previous = std::mem::replace(&mut services.superseded_pages, pages);
        for link in services.links.iter_mut() {
            send_records(link, services.superseded_pages.iter().filter(|page| !previous.contains(page)));
        }
    }

    /// Deletes the [void](cairn_model::record::Signer::is_void) operator records, which no peer takes any more, except those that
    /// the driver still applies.
    pub fn remove_void_records(&mut self, is_applied: impl Fn(&Record) -> bool) {
        let Services { context, records, persistence, .. } = &mut self.services;
        let is_removed =
            |record: &&Record| context.config.signer.is_void(record.key, record.version) && !is_applied(record);
        for key in Vec::from_iter(records.iter_kind(RecordKind::OPERATOR).filter(is_removed).map(|record| record.key)) {
            records.remove_record(key);
            persistence.write_entry_later(EntryKey::Record(key));
        }
    }

    /// Appends the actions that earlier calls caused.
    pub fn poll_actions(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        let services = &mut self.services;
        clock::set_time(services, now);
        clock::update_index_time(services, &mut *self.role);
        self.role.update_custody(services);
        storage::start_commit(services, &mut *self.role);
        if let Some(aliases) = self.role.poll_load(services) {
            services.actions.push(Action::Load { aliases });
        }
        actions.append(&mut services.actions);
        // A station evicts nothing.
        let is_stored = |alias| services.context.role == Role::Station || services.inventory.contains(alias);
        let is_at_risk = |alias| self.role.is_at_risk(alias);
        for link in services.links.drain_modified() {
            services.counters.control_bytes_sent += link.flush(now, is_stored, is_at_risk, actions);
        }
        headers::poll_actions(services, self.is_manifest_outdated, actions);
    }

    /// Appends the next transfers to `peer` until their sizes reach `credit_bytes`; the last may exceed it.
    /// `unsent_bytes` is what the driver has polled for this link and not yet put on the wire.
    pub fn poll_transfers(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        credit_bytes: u64,
        unsent_bytes: u64,
        transfers: &mut Vec<Transfer>,
    ) {
        clock::set_time(&mut self.services, now);
        links::poll_transfers(&mut self.services, &mut *self.role, peer, credit_bytes, unsent_bytes, transfers);
    }

    /// Appends the transfers that start next on a satellite's beam, which its links to all robots share. Returns whether
    /// any of those links still has a granted transfer. The driver calls this after [`Action::TransfersReady`] for one of
    /// them, and then at least twice per [`BeamBacklog::horizon_ms`] until the result is false.
    pub fn poll_beam(&mut self, now: Timestamp, backlog: &BeamBacklog, transfers: &mut Vec<BeamTransfer>) -> bool {
        clock::set_time(&mut self.services, now);
        beam::poll_beam(&mut self.services, &mut *self.role, backlog, transfers)
    }

    /// Computes the cells of the areas that the next forecast will name, which would otherwise delay the start of a pass.
    /// It changes no decision, so a driver need not call it.
    pub fn prepare_forecast(&self) {
        self.role.prepare_forecast(&self.services);
    }

    /// Starts loading the state that every event reads, for a driver that runs many nodes in turn. It changes no decision.
    pub fn prefetch_state(&self, max_link_count: usize) {
        prefetch_value(&*self.role);
        self.services.links.iter().take(max_link_count).for_each(prefetch_value);
        self.services.headers.prefetch_links(max_link_count);
    }

    pub fn get_status(&self) -> Status {
        views::build_status(&self.services, &*self.role)
    }

    /// The constant-time form of [`Status::is_catching_up`].
    pub fn is_catching_up(&self) -> bool {
        self.role.get_archive().is_some_and(Archive::is_catching_up)
    }

    /// Returns the pending headers that this station knows of and lacks, as of the last [`Self::poll_actions`]. A driver
    /// excludes them from its answers' claims before it performs those actions.
    pub fn header_gaps(&self) -> &Arc<[HeaderExtent]> {
        self.services.headers.gaps()
    }

    /// Returns what the other stations' states permit this station to claim, in its own answers too.
    pub fn claim_bounds(&self) -> Option<&ClaimBounds> {
        self.services.headers.claim_bounds()
    }

    /// Notes whether the driver has evidence of a later manifest, such as an unlisted peer. A station issues no claim meanwhile.
    pub fn set_manifest_outdated(&mut self, is_manifest_outdated: bool) {
        self.is_manifest_outdated = is_manifest_outdated;
    }

    /// Makes a station catch up until it has compared state with `station`, which its manifest had lacked.
    pub fn await_station(&mut self, station: NodeId) {
        self.role.await_station(station);
    }

    /// Returns [`Status::missing_count`].
    pub fn count_missing(&self) -> u64 {
        views::count_missing(&self.services, &*self.role)
    }

    /// Returns `None` if no peer has stated its clock since the start, or since the latest step of this node's clock.
    pub fn get_clock_comparison(&self) -> Option<ClockComparison> {
        self.services.clock.get_comparison()
    }

    pub fn get_latest_fix(&self) -> Option<Fix> {
        self.services.location.get_latest_fix()
    }

    /// Returns `None` unless this node is a robot.
    pub fn get_download_budget(&self, now: Timestamp) -> Option<BudgetStatus> {
        self.role.get_download_budget(now)
    }

    /// Returns when this robot issued the newest of its demands that a station is known to have received.
    pub fn get_acknowledged_demand_time(&self) -> Option<Timestamp> {
        self.services.records.get_activity(self.services.context.id()).demand_issued_at
    }

    /// Returns what this robot will ask of its coming passes for the intent `name`, or `None` if it has no such intent.
    pub fn compute_outlook(&self, name: &str, now: Timestamp) -> Option<Outlook> {
        self.role.compute_outlook(&self.services, name, now)
    }

    /// Returns the intents that have not expired.
    pub fn list_intents(&self) -> Vec<Intent> {
        self.role.list_intents(self.services.context.now)
    }

    /// Returns the payloads whose eviction is decided but not yet durable, or waits for their pins to expire. No further
    /// pin can keep them.
    pub fn list_pending_deletions(&self) -> AliasSet {
        let Services { context, inventory, eviction, .. } = &self.services;
        let mut pending: AliasSet = inventory.iter_deleting().collect();
        for withheld in eviction.iter_withheld(context.now) {
            pending.insert_all(&withheld.intersection(inventory.held()).difference(inventory.custody()));
        }
        pending
    }

    /// Sets what the next health record says for the driver. It changes no decision.
    pub fn set_driver_report(&mut self, driver_report: DriverReport) {
        self.driver_report = Some(driver_report);
    }

    /// Returns what a health record would say now.
    pub fn build_health(&self) -> Health {
        let releases = (self.services.context.role == Role::Robot).then(|| self.release_tracker.get_releases());
        let run_id =
            blake3::hash(&self.services.context.config.seed).as_bytes().first_chunk().copied().map(u32::from_le_bytes);
        let driver_report = self.driver_report.map(|report| DriverReport { releases, run_id, ..report });
        views::build_health(&self.services, &*self.role, driver_report)
    }

    pub fn list_fleet_health(&self) -> Vec<ReceivedHealth> {
        views::list_received_health(&self.services)
    }

    /// Returns each robot's newest [`RecordKind::FIELD_REPORT`].
    pub fn list_field_reports(&self) -> Vec<Record> {
        self.services.records.iter_kind(RecordKind::FIELD_REPORT).cloned().collect()
    }

    /// Returns whether an intent of this node has some cell of `region`.
    pub fn has_declared(&self, region: &Region) -> bool {
        field_reports::find_declaration_time(&self.services, &*self.role, region).is_some()
    }

    /// Takes `&mut self` only to cache the decoded receipts.
    pub fn compute_archive_progress(&mut self) -> ArchiveProgress {
        let item_count = self.build_health().item_count;
        let progress = views::compute_archive_progress(&mut self.services, &*self.role, item_count);
        let repeat_count = self.driver_report.map_or(0, |report| report.repeat_count);
        ArchiveProgress { saved_count: progress.saved_count.saturating_sub(repeat_count), ..progress }
    }

    /// Returns the state that the receipts in memory prove. Takes `&mut self` only to cache the decoded receipts.
    pub fn get_custody_state(&mut self, alias: Alias) -> CustodyState {
        self.get_held_state(alias, false)
    }

    /// As [`Self::get_custody_state`], also for retired streams. `is_retired`: the store's row of a retired stream lists
    /// `alias`. The node cannot tell that, because the store shows a new payload before it reports it.
    pub fn get_held_state(&mut self, alias: Alias, is_retired: bool) -> CustodyState {
        views::get_custody_state(&mut self.services, &*self.role, alias, is_retired)
    }

    /// See [`Self::get_held_state`] for `is_retired`.
    pub fn explain_item(&mut self, now: Timestamp, item: &Item, is_retired: bool) -> Explanation {
        clock::set_time(&mut self.services, now);
        views::explain_item(&mut self.services, &*self.role, item, is_retired)
    }

    fn handle_tick(&mut self) {
        let services = &mut self.services;
        let now = services.context.now;
        if self.maintenance_timer.poll(now, MAINTENANCE_PERIOD_MS) {
            services.remove_expired_records();
            if services.links.is_empty() {
                services.ledger.clear_summaries();
            }
            services.inventory.cancel_reservations(|_, reservation| {
                reservation.sender.is_some() && has_elapsed(now, reservation.granted_at, GRANT_TIMEOUT_MS)
            });
            // The read after a change of the manifest may have failed, or missed a payload that was being written.
            fleet::reload_unknown_kinds(services);
            self.role.run_maintenance(services);
        }
        services.inventory.repair_index(services.context.fleet());
        Self::follow_clock_and_position(services, &mut *self.role);
        self.role.handle_tick(services);
        headers::handle_tick(services, &mut *self.role);
        if services.context.role == Role::Robot {
            self.release_tracker.update_count(now, services.counters.released_count);
        }
        field_reports::update_report(services);
        if !services.links.is_empty() {
            self.publish_health();
        }
        offers::resume_offers(&mut self.services, &mut *self.role);
        links::refresh_links(&mut self.services, &mut *self.role);
    }

    fn follow_clock_and_position(services: &mut Services, role: &mut dyn RoleHandler) {
        let (has_stepped, is_relocated) = (services.clock.poll_step(), services.location.poll_relocation());
        if (has_stepped || is_relocated) && !services.links.is_empty() {
            fleet::refresh_open_links(services, role);
        }
    }

    fn resume_messages(&mut self) {
        for peer in self.services.links.list_peers() {
            if let Err(error) = links::resume_messages(&mut self.services, &mut *self.role, peer) {
                self.reject_link(peer, error.to_string());
            }
        }
    }

    fn publish_health(&mut self) {
        // The record of a link's opening precedes the peer's clock reading, and the pass may end before the next is due.
        let has_clock_difference =
            self.driver_report.and(self.get_clock_comparison()).is_some_and(|comparison| comparison.difference_ms != 0);
        let now = self.services.context.now;
        let has_new_releases = self.driver_report.is_some() && self.release_tracker.poll_report(now, HEALTH_PERIOD_MS);
        let is_due = self.health_timer.poll(now, HEALTH_PERIOD_MS);
        if is_due || has_new_releases || (has_clock_difference && !self.has_reported_clock_difference) {
            self.has_reported_clock_difference = has_clock_difference;
            let health = self.build_health();
            self.services.publish_record(RecordKind::HEALTH, 0, &health.encode_to_vec());
        }
    }

    fn open_link(&mut self, peer: NodeId) {
        self.close_link(peer);
        Self::follow_clock_and_position(&mut self.services, &mut *self.role);
        let context = &self.services.context;
        let Some(peer_role) = context.fleet().get_role(peer).filter(|_| peer != context.id()) else {
            return self.reject_link(peer, format!("node index {} is not an active peer in the manifest", peer.0));
        };
        self.publish_health();
        links::open_link(&mut self.services, &mut *self.role, peer, peer_role);
    }

    fn close_link(&mut self, peer: NodeId) {
        links::close_link(&mut self.services, &mut *self.role, peer);
    }

    fn reject_link(&mut self, peer: NodeId, reason: String) {
        self.close_link(peer);
        self.services.actions.push(Action::CloseLink { peer, reason });
    }

    fn change_fleet(&mut self, fleet: Arc<Fleet>) {
        let previous = std::mem::replace(&mut self.services.context.config.fleet, fleet.clone());
        for peer in self.services.links.list_peers().into_iter().filter(|peer| fleet.get_role(*peer).is_none()) {
            self.reject_link(peer, "the manifest revokes the peer".into());
        }
        if fleet::collect_renumbered_kinds(&previous, &fleet).0 != 0 {
            // What the peers have stated and requested names kinds by index.
            for peer in self.services.links.list_peers() {
                self.reject_link(peer, "the manifest renumbers the kinds".into());
            }
        }
        fleet::apply_fleet(&mut self.services, &mut *self.role, &previous);
    }

    fn publish_operator_records(&mut self, request: RequestId, records: &[Record]) {
        let services = &mut self.services;
        let is_invalid =
            |record: &Record| record.key.kind != RecordKind::OPERATOR || !is_authentic(&services.context, record);
        if let Some(index) = records.iter().position(is_invalid) {
            return services.fail_request(request, RequestError::InvalidOperatorRecord(index));
        }
        services.persistence.write_for_request(request, records.iter().map(|record| EntryKey::Record(record.key)));
        for record in records {
            if services.records.is_new(record) {
                services.accept_record(record, None);
            }
        }
    }
}

//! A station's request that robots relay. [`crate::robot_relay`] acts on it.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::record::RecordKind;
use cairn_model::record_body::RelayRequest;
use prost::Message as _;

use crate::durability::archive::Archive;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::relay_order::get_epoch_ms;
use crate::services::Services;
use crate::station::backlog::ReplicationBacklog;
use crate::station::reachability::is_presumed_alive;
use crate::station::topology::Topology;
use crate::timer::{Timer, has_elapsed};

/// After a start, terrestrial links open within this time.
const STARTUP_MS: i64 = 10_000;
/// The request is reviewed this many times per cycle, and less often while the backlog is large, which is slow to count.
const REVIEWS_PER_CYCLE: i64 = 64;
const LARGE_BACKLOG_REVIEWS_PER_CYCLE: i64 = 4;
/// A station that is probably down is named once this fraction of a cycle has shown that the backlog stays small.
const SILENCE_DIVISOR: i64 = 8;

#[derive(Default)]
pub struct RelayRequester {
    timer: Timer,
    has_large_backlog: bool,
    /// Since when some station has been remote.
    remote_since: Option<Timestamp>,
}

/// Raises the lags in `request` to those of `station`. What it lacked when its last news left was younger by the age of
/// that news, and it may have caught up by as much again.
fn add_lag(request: &mut RelayRequest, services: &Services, backlog: &ReplicationBacklog, station: NodeId) {
    let Services { context, records, ledger, .. } = services;
    let max_lag_epochs = backlog.find_lag_epochs(&ledger.collect_receipted(|author| author == station));
    request.max_lag_epochs = request.max_lag_epochs.max(max_lag_epochs as u32);
    if let Some(health) = records.get_singleton(RecordKind::HEALTH, station) {
        let news_age_ms = context.now.saturating_sub(health.received_at.min(health.record.version as Timestamp)).max(0);
        let lag_epochs = (max_lag_epochs - news_age_ms / get_epoch_ms(context) * 2).max(0);
        request.lag_epochs = request.lag_epochs.max(lag_epochs as u32);
    }
}

/// Returns whether this station has lost data, and lacks something that only remote stations have receipted.
fn lacks_lost_payloads(Services { context, ledger, inventory, .. }: &Services, topology: &Topology) -> bool {
    let remote_stations = topology.list_remote_stations(context);
    let collect_nearby =
        || ledger.collect_receipted(|author| author != context.id() && !remote_stations.contains(&author));
    let history = ledger.get_incarnations(context.id()).and_then(|record| record.history.as_ref());
    history.is_some_and(|history| history.is_recovering || !history.lost.streams.is_empty())
        && !ledger.collect_receipted(|_| true).difference(inventory.held()).difference(&collect_nearby()).is_empty()
}

impl RelayRequester {
    /// Returns the body to publish if the request must be made, renewed or withdrawn.
    pub fn poll_request(
        &mut self,
        services: &Services,
        topology: &Topology,
        backlog: &ReplicationBacklog,
        archive: &Archive,
        has_excess_backlog: bool,
    ) -> Option<Vec<u8>> {
        let context = &services.context;
        let review_count = if self.has_large_backlog { LARGE_BACKLOG_REVIEWS_PER_CYCLE } else { REVIEWS_PER_CYCLE };
        if !has_elapsed(context.now, context.started_at, STARTUP_MS)
            || !self.timer.poll(context.now, context.cycle_ms() / review_count)
        {
            return None;
        }
        let stations = self.list_targets(services, topology);
        let mut request = RelayRequest::default();
        for &station in &stations {
            request.stations.push(station.0.into());
            if is_presumed_alive(services, topology, station) {
                request.running_stations.push(station.0.into());
                request.has_excess_backlog = has_excess_backlog;
                add_lag(&mut request, services, backlog, station);
            }
        }
        if !stations.is_empty() && archive.is_catching_up() {
            let is_linked = |peer| services.links.get(peer).is_some();
            let awaited = archive.list_awaited_stations(&services.create_archive_view(), is_linked);
            request.needs_receipts = awaited.iter().any(|station| stations.contains(station));
        }
        if self.remote_since.is_some() && lacks_lost_payloads(services, topology) {
            // The stations that have signed for them may be gone, and then nobody else asks the robots for their copies.
            request.stations.push(context.id().0.into());
        }
        let body = request.encode_to_vec();
        let is_active = !request.stations.is_empty();
        let is_outdated =
            services.records.get_singleton(RecordKind::RELAY_REQUEST, context.id()).map_or(is_active, |current| {
                current.record.body() != body || (is_active && !context.is_within_cycles(current.received_at, 1))
            });
        is_outdated.then_some(body)
    }

    /// Returns the remote stations that are probably running. While the backlog is small it adds the others, so that
    /// copies are near them when they return.
    fn list_targets(&mut self, services: &Services, topology: &Topology) -> Vec<NodeId> {
        let context = &services.context;
        let mut stations = topology.list_remote_stations(context);
        if stations.is_empty() {
            self.remote_since = None;
            self.has_large_backlog = false;
            return stations;
        }
        self.has_large_backlog = services.ledger.filter_unreplicated(services.inventory.held()).len() > MAX_SPARE_COUNT;
        let remote_since = *self.remote_since.get_or_insert(context.now);
        if self.has_large_backlog || !has_elapsed(context.now, remote_since, context.cycle_ms() / SILENCE_DIVISOR) {
            stations.retain(|station| is_presumed_alive(services, topology, *station));
        }
        stations
    }
}

//! A station's request that robots relay. [`crate::robot_relay`] acts on it.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::record::RecordKind;
use cairn_model::record_body::RelayRequest;
use prost::Message as _;

use super::routes::Routes;
use crate::context::Context;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::services::Services;
use crate::station::backbone::Backbone;
use crate::station::reachability::{is_presumed_alive, list_remote_stations};
use crate::timer::{Timer, has_elapsed};

/// After a start, terrestrial links open within this time.
const STARTUP_MS: i64 = 10_000;
/// The request is reviewed this many times per cycle, and less often while the backlog is large, which is slow to count.
const REVIEWS_PER_CYCLE: i64 = 64;
const LARGE_BACKLOG_REVIEWS_PER_CYCLE: i64 = 4;
/// A station that is probably down is named once this fraction of a cycle has shown that the backlog stays small.
const SILENCE_DIVISOR: i64 = 8;
/// The departures that decide whether a station is distant, in half cycles from now. A request takes cycles to spread.
const DEPARTURE_HALF_CYCLES: std::ops::RangeInclusive<i64> = -2..=4;

#[derive(Default)]
pub struct RelayRequester {
    timer: Timer,
    has_large_backlog: bool,
    /// Since when some station has been remote.
    remote_since: Option<Timestamp>,
}

/// Returns those of `stations` that satellites take over two cycles to reach. Only for those can a route through a robot
/// be more than two cycles faster.
fn filter_distant(context: &Context, stations: &[NodeId]) -> Vec<NodeId> {
    if stations.is_empty() {
        return Vec::new();
    }
    let cycle_ms = context.cycle_ms();
    let to_time = |half_cycles: i64| context.now + half_cycles * cycle_ms / 2;
    let until = to_time(*DEPARTURE_HALF_CYCLES.end()) + 3 * cycle_ms;
    let routes = Routes::new(&context.config, to_time(*DEPARTURE_HALF_CYCLES.start()), until, |_, _| false);
    let is_distant = |station: &NodeId| {
        let profile = routes.compute_profile(*station);
        DEPARTURE_HALF_CYCLES.map(to_time).any(|time| profile.find_arrival(context.id(), time) - time > 2 * cycle_ms)
    };
    stations.iter().copied().filter(is_distant).collect()
}

impl RelayRequester {
    /// Returns the body to publish if the request must be made, renewed or withdrawn.
    pub fn poll_request(&mut self, services: &Services, backbone: &Backbone) -> Option<Vec<u8>> {
        let context = &services.context;
        let review_count = if self.has_large_backlog { LARGE_BACKLOG_REVIEWS_PER_CYCLE } else { REVIEWS_PER_CYCLE };
        if !has_elapsed(context.now, context.started_at, STARTUP_MS)
            || !self.timer.poll(context.now, context.cycle_ms() / review_count)
        {
            return None;
        }
        let stations = self.list_targets(services, backbone);
        let encode_ids = |stations: &[NodeId]| stations.iter().map(|station| station.0.into()).collect();
        let distant_stations = encode_ids(&filter_distant(context, &stations));
        let body = RelayRequest { stations: encode_ids(&stations), distant_stations }.encode_to_vec();
        let is_active = !stations.is_empty();
        let is_outdated =
            services.records.get_singleton(RecordKind::RELAY_REQUEST, context.id()).map_or(is_active, |current| {
                current.record.body() != body || (is_active && !context.is_within_cycles(current.received_at, 1))
            });
        is_outdated.then_some(body)
    }

    /// Returns the remote stations that are probably running. While the backlog is small it adds the others, so that
    /// copies are near them when they return.
    fn list_targets(&mut self, services: &Services, backbone: &Backbone) -> Vec<NodeId> {
        let context = &services.context;
        let mut stations = list_remote_stations(services, backbone);
        if stations.is_empty() {
            self.remote_since = None;
            self.has_large_backlog = false;
            return stations;
        }
        self.has_large_backlog = services.ledger.filter_unreplicated(services.inventory.held()).len() > MAX_SPARE_COUNT;
        let remote_since = *self.remote_since.get_or_insert(context.now);
        if self.has_large_backlog || !has_elapsed(context.now, remote_since, context.cycle_ms() / SILENCE_DIVISOR) {
            stations.retain(|station| is_presumed_alive(services, *station));
        }
        stations
    }
}

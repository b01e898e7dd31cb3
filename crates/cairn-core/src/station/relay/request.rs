//! A station's request that robots relay. [`crate::robot_relay`] acts on it.

use cairn_model::record::RecordKind;
use cairn_model::record_body::RelayRequest;
use prost::Message as _;

use crate::forwarding::MAX_SPARE_COUNT;
use crate::services::Services;
use crate::station::reachability::list_remote_stations;
use crate::timer::{Timer, has_elapsed};

/// Keeps a request to a few kilobytes.
const MAX_STREAM_COUNT: usize = 256;
/// After a start, terrestrial links open within this time.
const STARTUP_MS: i64 = 10_000;

#[derive(Default)]
pub struct RelayRequester {
    timer: Timer,
    has_large_backlog: bool,
}

impl RelayRequester {
    /// Returns the body to publish if the request must be made, renewed or withdrawn.
    pub fn poll_request(&mut self, services: &Services) -> Option<Vec<u8>> {
        let context = &services.context;
        let period_ms = if self.has_large_backlog { context.cycle_ms() } else { context.cycle_ms() / 64 };
        if !has_elapsed(context.now, context.started_at, STARTUP_MS) || !self.timer.poll(context.now, period_ms) {
            return None;
        }
        let held = services.inventory.held();
        let mut request = RelayRequest::default();
        if held.count_streams() <= MAX_STREAM_COUNT && !list_remote_stations(services).is_empty() {
            let unreplicated = services.ledger.filter_unreplicated(held);
            self.has_large_backlog = unreplicated.len() > MAX_SPARE_COUNT;
            request.replicated = (!self.has_large_backlog).then(|| held.difference(&unreplicated).to_encoded());
        }
        let body = request.encode_to_vec();
        let is_active = request.replicated.is_some();
        let is_outdated =
            services.records.get_singleton(RecordKind::RELAY_REQUEST, context.id()).map_or(is_active, |current| {
                current.record.body() != body || (is_active && !context.is_within_cycles(current.received_at, 1))
            });
        is_outdated.then_some(body)
    }
}

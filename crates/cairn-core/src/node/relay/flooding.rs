//! Replication through robots, whose routes can be many cycles faster than those of satellites alone.
//!
//! Robots have no plan but their own and little spare air time, so they relay only while the fleet's backlog is small.
//! Stations then publish what all of them hold, and every link of a robot carries spare copies of anything else.

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::message::Message;
use cairn_model::record::RecordKind;
use cairn_model::record_body::RelayRequest;
use prost::Message as _;

use super::MAX_SPARE_COUNT;
use crate::node::Node;
use crate::session::Session;
use crate::timer::has_elapsed;

/// Keeps a request to a few kilobytes.
const MAX_STREAM_COUNT: usize = 256;
const REQUEST_LIFETIME_CYCLES: i64 = 8;
/// After a start, terrestrial links open within this time.
const STARTUP_MS: i64 = 10_000;
const FLOOD_PERIOD_MS: i64 = 5000;

impl Node {
    /// Publishes, renews or withdraws this station's request that robots relay.
    fn update_relay_request(&mut self) {
        let cycle_ms = self.get_cycle_ms();
        let period_ms = if self.relay.has_large_backlog { cycle_ms } else { cycle_ms / 64 };
        if !has_elapsed(self.now, self.started_at, STARTUP_MS) || !self.relay.request_timer.poll(self.now, period_ms) {
            return;
        }
        let (held, mut request) = (&self.holdings.held, RelayRequest::default());
        if held.count_streams() <= MAX_STREAM_COUNT && !self.list_remote_stations().is_empty() {
            let unreplicated = self.records.filter_unreplicated(held, &self.config.fleet);
            self.relay.has_large_backlog = unreplicated.len() > MAX_SPARE_COUNT;
            request.replicated = (!self.relay.has_large_backlog).then(|| held.difference(&unreplicated).to_encoded());
        }
        let (body, is_active) = (request.encode_to_vec(), request.replicated.is_some());
        let is_outdated =
            self.records.get_singleton(RecordKind::RELAY_REQUEST, self.config.id).map_or(is_active, |heard| {
                heard.record.body() != body || (is_active && has_elapsed(self.now, heard.heard_at, cycle_ms))
            });
        if is_outdated {
            self.publish_record(RecordKind::RELAY_REQUEST, 0, &body);
        }
    }

    /// Returns what this node holds, and some station with a current request does not know to be at every station.
    /// Returns `None` without such a request.
    fn collect_requested(&self) -> Option<AliasSet> {
        let (lifetime_ms, mut requested) = (REQUEST_LIFETIME_CYCLES * self.get_cycle_ms(), None);
        for record in self.records.iter_kind(RecordKind::RELAY_REQUEST) {
            if self.records.get(record.key).is_some_and(|heard| !has_elapsed(self.now, heard.heard_at, lifetime_ms))
                && let Some(replicated) = RelayRequest::decode(record.body()).unwrap_or_default().replicated
            {
                requested
                    .get_or_insert_with(AliasSet::new)
                    .insert_all(&self.holdings.held.difference(&replicated.to_set().unwrap_or_default()));
            }
        }
        requested
    }

    pub(in crate::node) fn relay_through_robots(&mut self, session: &mut Session) {
        if self.role == Role::Station {
            self.update_relay_request();
        }
        let has_robot = self.role == Role::Robot || session.peer_role == Role::Robot;
        if !has_robot || !session.relay.flood_timer.poll(self.now, FLOOD_PERIOD_MS) {
            return;
        }
        let Some(mut unsent) = self.collect_requested().filter(|aliases| aliases.len() <= MAX_SPARE_COUNT) else {
            return;
        };
        let has_space = self.role != Role::Robot || self.get_surplus_bytes() > 0;
        if has_space && !std::mem::replace(&mut session.relay.has_listed_copies, true) {
            session.send_bulk(Message::Relaying(unsent.to_encoded()).into_bytes());
        }
        if let Some(peer_copies) = &session.relay.peer_copies {
            for excluded in [peer_copies, &session.peer_holdings, &session.queue.collect_aliases()] {
                unsent.remove_all(excluded);
            }
            self.enqueue_spare_copies(session, &unsent, Some(self.now));
        }
    }
}

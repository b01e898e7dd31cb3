//! Sending a robot what its demand asks for.

use std::cell::LazyCell;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::record::RecordKind;
use cairn_model::record_body::Booking;
use cairn_model::transfer::TransferClass;
use prost::Message as _;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::Node;
use super::upload::LONG_LINK_PERIOD_MS;
use crate::config::Policy;
use crate::planner::bookings::encode_delivery;
use crate::planner::demand::RobotDemand;
use crate::planner::index::{TileIndex, iter_tiles};
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::session::Session;
use crate::timer::has_elapsed;

/// While a link has something to send, arrivals are ranked together this often.
const BUSY_BATCH_MS: i64 = 20_000;
/// The same for an idle link in mid-pass.
const IDLE_BATCH_MS: i64 = 8000;

/// By tile: the linked robots whose forecasts name it.
pub type Subscribers = FxHashMap<Tile, SmallVec<[NodeId; 8]>>;

impl Node {
    pub(super) fn plan_delivery(&mut self, session: &mut Session, eligible_at: Option<Timestamp>) {
        self.remove_subscriptions(session);
        session.arrivals = None;
        session.forecast =
            session.demand.as_ref().map(|(demand, _)| RobotDemand::new(demand, &self.config.fleet)).unwrap_or_default();
        session.forecast.iter_tiles().for_each(|tile| self.subscribers.entry(tile).or_default().push(session.peer));
        self.enqueue_deliveries(session, None, eligible_at);
    }

    pub(super) fn remove_subscriptions(&mut self, session: &Session) {
        for tile in session.forecast.iter_tiles() {
            if let Entry::Occupied(mut entry) = self.subscribers.entry(tile) {
                entry.get_mut().retain(|peer| *peer != session.peer);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
    }

    /// Tells the plans of the open links, except that to `sender`, of a new item.
    pub(super) fn add_arrival(&mut self, item: &Arc<Item>, sender: Option<NodeId>) {
        for session in self.sessions.select_mut(|peer, role| role == Role::Satellite && Some(peer) != sender) {
            session.invalidate_plan(self.now);
        }
        if self.subscribers.is_empty() {
            return;
        }
        let mut peers: SmallVec<[NodeId; 16]> =
            iter_tiles(item).filter_map(|tile| self.subscribers.get(&tile)).flatten().copied().collect();
        peers.sort_unstable();
        peers.dedup();
        for peer in peers.into_iter().filter(|peer| Some(*peer) != sender) {
            let Some(session) = self.sessions.get_mut(&peer) else { continue };
            session.arrivals.get_or_insert_with(|| (self.now, Vec::new())).1.push(item.clone());
        }
    }

    /// Adds to the plan what has arrived since it was made, such as another robot's upload in the same pass.
    pub(super) fn deliver_arrivals(&self, session: &mut Session) {
        let is_ending = session.budget.end_at.is_none_or(|end_at| end_at - self.now < 2 * BUSY_BATCH_MS);
        let batch_ms = match (session.queue.has_grants(), session.has_sent_payload && !is_ending) {
            (true, _) => BUSY_BATCH_MS,
            (false, true) => IDLE_BATCH_MS,
            (false, false) => 0,
        };
        if let Some((arrived_at, items)) =
            session.arrivals.take_if(|(arrived_at, _)| has_elapsed(self.now, *arrived_at, batch_ms))
        {
            self.enqueue_deliveries(
                session,
                Some(&TileIndex::from_items(&items, &self.config.fleet)),
                Some(arrived_at),
            );
        }
    }

    /// Selects from `arrivals`, or else from everything held.
    fn enqueue_deliveries(&self, session: &mut Session, arrivals: Option<&TileIndex>, eligible_at: Option<Timestamp>) {
        let Some((demand, received_at)) = &session.demand else { return };
        let mut builder =
            SelectionBuilder::for_receiver(&self.config, self.now, arrivals.unwrap_or(&self.index), u64::MAX);
        let elapsed_s = (self.now - received_at).clamp(0, LONG_LINK_PERIOD_MS) as f32 / 1000.0;
        let queued: LazyCell<FxHashSet<_>, _> = LazyCell::new(|| {
            // The robot may refuse a spare copy of what it would accept as a delivery.
            session
                .queue
                .iter_ahead(TransferClass::Delivery)
                .filter(|transfer| transfer.class != TransferClass::Spare)
                .map(|transfer| transfer.item.alias)
                .collect()
        });
        let held = HeldItems {
            index: arrivals.and(Some(&self.index)),
            contains: &|alias| session.peer_holdings.contains(alias) || queued.contains(&alias),
        };
        let forecast = &session.forecast;
        for tile in arrivals.map_or_else(|| forecast.iter_tiles().collect(), TileIndex::list_tiles) {
            let weights = forecast.iter_weights(tile, &self.config.tuning, elapsed_s);
            builder.add_tile(tile, &held, |need| forecast.describe_need(need, tile, weights));
        }
        // The surplus lets the pass end with items that fit. An item larger than the pass goes in ranges.
        let mut remaining_bytes = session.budget.get_planning_bytes(self.now) * 9 / 8;
        // The robot may decline any item, so none may take the whole plan.
        let max_item_bytes = remaining_bytes / 8 + 1;
        let min_score = demand.min_score;
        for selected in builder.build().take_while(|selected| selected.score > min_score) {
            session.queue.push(self.create_transfer(
                selected.item,
                TransferClass::Delivery,
                selected.score,
                eligible_at,
            ));
            let Some(rest) = remaining_bytes.checked_sub(max_item_bytes.min(selected.item.size_bytes.into())) else {
                break;
            };
            remaining_bytes = rest;
        }
    }

    /// Tells the stations what a pass brought the robot, since its demand describes its holdings before the pass.
    pub(super) fn publish_delivery(&mut self, session: &Session) {
        if matches!(self.config.policy, Policy::Utility | Policy::Cgr) {
            let contact = self.config.plan.find_nearest_contact(self.config.id, session.peer, session.opened_at);
            let delivery = encode_delivery(
                session.peer,
                contact.map_or(self.now, |contact| contact.end_at),
                &session.peer_holdings,
            );
            let booking = Booking { carrier: self.config.id.0.into(), deliveries: vec![delivery] };
            self.publish_record(RecordKind::BOOKING, session.peer.0.into(), &booking.encode_to_vec());
        }
    }
}

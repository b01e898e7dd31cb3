//! Sending a robot what its demand asks for.

use prost::Message as _;

use super::Node;
use super::upload::LONG_LINK_PERIOD_MS;
use crate::Timestamp;
use crate::config::Policy;
use crate::driver::TransferClass;
use crate::planner::bookings::encode_delivery;
use crate::planner::demand::{add_robot_demand, iter_weights};
use crate::planner::index::TileIndex;
use crate::planner::selection::Selection;
use crate::record::RecordKind;
use crate::record_body::Booking;
use crate::session::Session;
use crate::timer::has_elapsed;

/// While a link has something to send, arrivals are ranked together this often.
const BUSY_BATCH_MS: i64 = 20_000;

impl Node {
    pub(super) fn plan_delivery(&self, session: &mut Session, eligible_at: Option<Timestamp>) {
        session.arrivals = None;
        session.forecast = session.demand.as_ref().map(|(demand, _)| demand.decode_forecast()).unwrap_or_default();
        session.demanded_tiles =
            iter_weights(&session.forecast, &self.config.tuning, 0.0).map(|(tile, ..)| tile).collect();
        self.enqueue_deliveries(session, &self.index, eligible_at);
    }

    /// Adds to the plan what has arrived since it was made, such as another robot's upload in the same pass.
    pub(super) fn deliver_arrivals(&self, session: &mut Session) {
        let batch_ms = if session.queue.has_grants() { BUSY_BATCH_MS } else { 0 };
        if let Some((arrived_at, candidates)) =
            session.arrivals.take_if(|(arrived_at, _)| has_elapsed(self.now, *arrived_at, batch_ms))
        {
            self.enqueue_deliveries(session, &candidates, Some(arrived_at));
        }
    }

    fn enqueue_deliveries(&self, session: &mut Session, candidates: &TileIndex, eligible_at: Option<Timestamp>) {
        let Some((demand, received_at)) = &session.demand else { return };
        let mut selection = Selection::new(&self.config, self.now);
        let receiver = selection.add_receiver(u64::MAX);
        let elapsed_s = (self.now - received_at).clamp(0, LONG_LINK_PERIOD_MS) as f32 / 1000.0;
        let adjust_weight = |tile, weight| if candidates.get_candidates(tile).is_empty() { 0.0 } else { weight };
        add_robot_demand(&mut selection, receiver, &session.forecast, demand.issued_at, elapsed_s, adjust_weight);
        let expected = session.collect_expected_holdings();
        if !expected.is_empty() {
            selection.add_held_items(&self.index, |_, alias| expected.contains(alias));
        }
        selection.add_indexed_candidates(candidates, |_| false);
        // The surplus lets the pass end with items that fit. An item larger than the pass goes in ranges.
        let mut remaining_bytes = session.budget.get_planning_bytes(self.now) * 9 / 8;
        // The robot may decline any item, so none may take the whole plan.
        let max_item_bytes = remaining_bytes / 8 + 1;
        let min_score = demand.min_score;
        for selected in selection.take_while(|selected| selected.score > min_score) {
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

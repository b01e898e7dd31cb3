//! Telling the robots under a satellite what the others lack. [`crate::planner::neighbors`] has the reasons.
//!
//! Up to eight linked neighbours are told. This needs full-duplex links, but no station.

use std::collections::BTreeMap;

use cairn_model::fleet::NodeId;
use cairn_model::message::Message;

use crate::context::Context;
use crate::delivery::Deliveries;
use crate::link::table::LinkTable;
use crate::planner::index::TileIndex;
use crate::planner::neighbors::{MAX_NEIGHBOR_COUNT, UnmetDemand};

/// Copies would arrive too late for a robot whose pass ends sooner than this.
const MIN_REMAINING_MS: i64 = 20_000;

/// By linked robot: what it lacks beyond this satellite's cache.
#[derive(Default)]
pub struct UnmetDemands(BTreeMap<NodeId, UnmetDemand>);

impl UnmetDemands {
    /// Sends the new demand of `robot` to its neighbours, and theirs to it if this is its first demand on the link.
    pub fn share_demand(
        &mut self,
        context: &Context,
        cache: &TileIndex,
        deliveries: &Deliveries,
        links: &mut LinkTable,
        robot: NodeId,
    ) {
        let is_first = self.0.remove(&robot).is_none();
        // On a half-duplex link, a copy would cost both robots the air time of their uploads.
        if links[robot].budget().is_half_duplex() {
            return;
        }
        let Some((demand, forecast)) = deliveries.get_demand(robot).zip(deliveries.get_forecast(robot)) else { return };
        let Some(unmet) = UnmetDemand::new(demand, forecast, cache, context.fleet(), context.now) else { return };
        let has_time =
            |peer: &NodeId| links[*peer].budget().end_at().is_none_or(|end_at| end_at - context.now > MIN_REMAINING_MS);
        let others: Vec<_> = self.0.iter().filter(|(peer, _)| has_time(peer)).collect();

        let may_supply =
            |peer: &NodeId| deliveries.get_forecast(*peer).is_some_and(|forecast| unmet.overlaps(forecast));
        for peer in others.iter().map(|(peer, _)| **peer).filter(may_supply).take(MAX_NEIGHBOR_COUNT) {
            links[peer].send_bulk(Message::NeighborDemand(unmet.get_demand().clone()).into_bytes());
        }
        let supplied = others.iter().filter(|(_, other)| is_first && other.overlaps(forecast));
        for (_, other) in supplied.take(MAX_NEIGHBOR_COUNT) {
            links[robot].send_bulk(Message::NeighborDemand(other.get_demand().clone()).into_bytes());
        }
        self.0.insert(robot, unmet);
    }

    pub fn remove_robot(&mut self, robot: NodeId) {
        self.0.remove(&robot);
    }
}

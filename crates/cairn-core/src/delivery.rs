//! Sending each linked robot what its demand asks for. Any role does this.
//!
//! A *plan* ranks everything held against the robot's forecast. Items that arrive during the pass are ranked in batches
//! and added to it, so one robot's upload can reach another in the same pass.

use std::cell::LazyCell;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::record::Record;
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;
use prost::Message as _;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::context::Context;
use crate::driver::Transfer;
use crate::link::connection::{LONG_LINK_PERIOD_MS, Link};
use crate::planner::demand::RobotDemand;
use crate::planner::index::{TileIndex, iter_tiles};
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::request_queue::enqueue_redundant;
use crate::timer::has_elapsed;

/// While a link has something to send, arrivals are ranked together this often.
const BUSY_BATCH_MS: i64 = 20_000;
/// Arrivals are ranked this often for an idle link in mid-pass.
const IDLE_BATCH_MS: i64 = 8000;

/// The latest demand that a robot has sent on its open link.
struct LinkDemand {
    demand: Demand,
    received_at: Timestamp,
    /// The decoded forecast of `demand`, as of the last plan.
    forecast: RobotDemand,
}

/// Items in the tiles of a forecast that are newer than its plan.
struct Arrivals {
    first_arrived_at: Timestamp,
    items: Vec<Arc<Item>>,
}

#[derive(Default)]
pub struct Deliveries {
    demands: FxHashMap<NodeId, LinkDemand>,
    /// By tile: the robots whose `forecast` names it.
    subscribers: FxHashMap<Tile, SmallVec<[NodeId; 8]>>,
    arrivals: FxHashMap<NodeId, Arrivals>,
}

impl Deliveries {
    pub fn get_demand(&self, robot: NodeId) -> Option<&Demand> {
        Some(&self.demands.get(&robot)?.demand)
    }

    pub fn get_forecast(&self, robot: NodeId) -> Option<&RobotDemand> {
        Some(&self.demands.get(&robot)?.forecast)
    }

    /// Replaces the demand of `robot`. The caller then calls [`Self::plan_link`].
    pub fn set_demand(&mut self, context: &Context, robot: NodeId, record: &Record) {
        self.remove_robot(robot);
        if let Ok(demand) = Demand::decode(record.body()) {
            self.demands
                .insert(robot, LinkDemand { demand, received_at: context.now, forecast: RobotDemand::default() });
        }
    }

    /// Forgets the demand of `robot`, if there is one, and returns it.
    fn take_demand(&mut self, robot: NodeId) -> Option<LinkDemand> {
        self.arrivals.remove(&robot);
        let demand = self.demands.remove(&robot)?;
        for tile in demand.forecast.iter_tiles() {
            if let Entry::Occupied(mut entry) = self.subscribers.entry(tile) {
                entry.get_mut().retain(|subscriber| *subscriber != robot);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
        Some(demand)
    }

    pub fn remove_robot(&mut self, robot: NodeId) {
        self.take_demand(robot);
    }

    /// Replaces the unoffered deliveries of `link`, which leads to a robot, with the best of `index`.
    pub fn plan_link(&mut self, context: &Context, index: &TileIndex, link: &mut Link) {
        let eligible_at = link.begin_plan(context.now);
        let Some(mut demand) = self.take_demand(link.peer()) else { return };
        demand.forecast = RobotDemand::new(&demand.demand, context.fleet());
        demand.forecast.iter_tiles().for_each(|tile| self.subscribers.entry(tile).or_default().push(link.peer()));
        demand.enqueue_deliveries(context, index, None, link, eligible_at);
        self.demands.insert(link.peer(), demand);
    }

    /// Notes a newly held item for the linked robots, other than `sender`, that may need it.
    pub fn add_arrival(&mut self, item: &Arc<Item>, sender: Option<NodeId>, now: Timestamp) {
        if self.subscribers.is_empty() {
            return;
        }
        let mut robots: SmallVec<[NodeId; 16]> =
            iter_tiles(item).filter_map(|tile| self.subscribers.get(&tile)).flatten().copied().collect();
        robots.sort_unstable();
        robots.dedup();
        for robot in robots.into_iter().filter(|robot| Some(*robot) != sender) {
            let arrivals = self.arrivals.entry(robot).or_insert(Arrivals { first_arrived_at: now, items: Vec::new() });
            arrivals.items.push(item.clone());
        }
    }

    /// Adds to the plan of `link` what has arrived since it was made, if a batch is due.
    pub fn deliver_arrivals(&mut self, context: &Context, index: &TileIndex, link: &mut Link) {
        let Some(arrived_at) = self.arrivals.get(&link.peer()).map(|arrivals| arrivals.first_arrived_at) else {
            return;
        };
        let is_ending = link.budget().end_at().is_none_or(|end_at| end_at - context.now < 2 * BUSY_BATCH_MS);
        let batch_ms = match (link.queue().has_grants(), link.has_sent_payload() && !is_ending) {
            (true, _) => BUSY_BATCH_MS,
            (false, true) => IDLE_BATCH_MS,
            (false, false) => 0,
        };
        if has_elapsed(context.now, arrived_at, batch_ms)
            && let Some(arrivals) = self.arrivals.remove(&link.peer())
        {
            let candidates = TileIndex::from_items(&arrivals.items, context.fleet());
            self.demands[&link.peer()].enqueue_deliveries(context, index, Some(&candidates), link, Some(arrived_at));
        }
    }
}

impl LinkDemand {
    /// Selects from `arrivals`, or else from all of `index`.
    fn enqueue_deliveries(
        &self,
        context: &Context,
        index: &TileIndex,
        arrivals: Option<&TileIndex>,
        link: &mut Link,
        eligible_at: Option<Timestamp>,
    ) {
        let now = context.now;
        let mut builder = SelectionBuilder::for_receiver(&context.config, now, arrivals.unwrap_or(index), u64::MAX);
        let elapsed_s = (now - self.received_at).clamp(0, LONG_LINK_PERIOD_MS) as f32 / 1000.0;
        let queued: LazyCell<FxHashSet<_>, _> = LazyCell::new(|| {
            // The robot may refuse a spare copy of what it would accept as a delivery.
            let ahead = link.queue().iter_ahead(TransferClass::Delivery);
            ahead
                .filter(|transfer| transfer.class != TransferClass::Spare)
                .map(|transfer| transfer.item.alias)
                .collect()
        });
        let held = HeldItems {
            index: arrivals.and(Some(index)),
            contains: &|alias| link.peer_state().holdings.contains(alias) || queued.contains(&alias),
        };
        for tile in arrivals.map_or_else(|| self.forecast.iter_tiles().collect(), TileIndex::list_tiles) {
            let weights = self.forecast.iter_weights(tile, elapsed_s);
            builder.add_tile(tile, &held, |need| self.forecast.describe_need(need, tile, weights));
        }
        drop(queued);
        // The surplus lets the pass end with items that fit. An item larger than the pass goes in ranges.
        let mut remaining_bytes = link.budget().get_planning_bytes(now) * 9 / 8;
        // The robot may decline any item, so none may take the whole plan.
        let max_item_bytes = remaining_bytes / 8 + 1;
        for selected in builder.build().take_while(|selected| selected.score > self.demand.min_score) {
            if selected.score <= self.demand.min_predicted_score && self.forecast.is_speculative(selected.item) {
                continue;
            }
            link.enqueue_transfer(Transfer::new(
                selected.item,
                TransferClass::Delivery,
                selected.score,
                now,
                eligible_at,
            ));
            let Some(rest) = remaining_bytes.checked_sub(max_item_bytes.min(selected.item.size_bytes.into())) else {
                break;
            };
            remaining_bytes = rest;
        }
        enqueue_redundant(context, arrivals.unwrap_or(index), [&self.demand].into_iter(), link, eligible_at);
        tracing::debug!(robot = link.peer().0, waiting_count = link.queue().count_waiting(), "planned deliveries");
    }
}

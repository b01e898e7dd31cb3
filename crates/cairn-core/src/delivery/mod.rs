//! Sending each linked robot what its demand asks for. Any role does this.
//!
//! A *plan* ranks everything held against the robot's forecast. Items that arrive during the pass are ranked in batches
//! and added to it, so one robot's upload can reach another in the same pass.
//!
//! The members of a busy beam's multicast group get a *joint plan* in place of each batch: one [selection](crate::planner::joint)
//! for all of them, which replaces every delivery that has not begun.

pub mod named;
pub mod ranking;

use std::cell::LazyCell;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::ranking::{DecodedDemand, DeliveryView, create_delivery};
use crate::context::Context;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::{LONG_LINK_PERIOD_MS, Link};
use crate::link::table::LinkTable;
use crate::planner::demand::RobotDemand;
use crate::planner::index::{TileIndex, iter_touched_tiles};
use crate::planner::joint::{JointReceiver, select_jointly};
use crate::planner::selection::SelectionBuilder;
use crate::timer::has_elapsed;

/// While a link has something to send, arrivals are ranked together this often.
const BUSY_BATCH_MS: i64 = 20_000;
/// Arrivals are ranked this often for an idle link in mid-pass. On a thin link the offer needs the rest of 20 s.
const IDLE_BATCH_MS: i64 = 3000;
/// A member's part of a joint plan has up to this many times its pass, because it is not in the order of its own scores.
const JOINT_PLAN_FACTOR: u64 = 2;

/// The latest demand that a robot has sent on its open link.
struct LinkDemand {
    demand: DecodedDemand,
    received_at: Timestamp,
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
        Some(&self.demands.get(&robot)?.demand.encoded)
    }

    pub fn get_forecast(&self, robot: NodeId) -> Option<&RobotDemand> {
        Some(&self.demands.get(&robot)?.demand.forecast)
    }

    /// Replaces the demand of `robot`. The caller then plans its link.
    pub fn set_demand(&mut self, context: &Context, robot: NodeId, demand: Demand) {
        self.insert_demand(context, robot, demand, context.now);
    }

    fn insert_demand(&mut self, context: &Context, robot: NodeId, demand: Demand, received_at: Timestamp) {
        self.remove_robot(robot);
        let demand = DecodedDemand::new(demand, context.fleet());
        demand.forecast.iter_tiles().for_each(|tile| self.subscribers.entry(tile).or_default().push(robot));
        self.demands.insert(robot, LinkDemand { demand, received_at });
    }

    /// Decodes every demand again, because the manifest's kinds or areas have changed.
    pub fn apply_fleet(&mut self, context: &Context) {
        for (robot, LinkDemand { demand, received_at }) in std::mem::take(self).demands {
            self.insert_demand(context, robot, demand.encoded, received_at);
        }
    }

    pub fn remove_robot(&mut self, robot: NodeId) {
        self.arrivals.remove(&robot);
        let Some(removed) = self.demands.remove(&robot) else { return };
        for tile in removed.demand.forecast.iter_tiles() {
            if let Entry::Occupied(mut entry) = self.subscribers.entry(tile) {
                entry.get_mut().retain(|subscriber| *subscriber != robot);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
        if self.demands.is_empty() {
            // A satellite is then far from the fleet for most of its orbit.
            *self = Self::default();
        }
    }

    /// Returns the best of `index` for `link`, which leads to a robot. That includes the arrivals since the last plan.
    pub fn build_plan(&mut self, context: &Context, index: &TileIndex, link: &Link) -> Vec<TransferCandidate> {
        self.arrivals.remove(&link.peer());
        let demand = self.demands.get(&link.peer());
        demand.map(|demand| demand.list_candidates(context, index, None, link)).unwrap_or_default()
    }

    /// Replaces the plans of `members` with one selection for all of them. That includes their arrivals.
    pub fn plan_jointly(
        &mut self,
        context: &Context,
        index: &TileIndex,
        links: &mut LinkTable,
        mut members: Vec<(NodeId, JointReceiver)>,
    ) {
        members.retain(|(peer, _)| self.demands.contains_key(peer));
        let (peers, receivers): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        let create_filter = |peer: &NodeId| {
            let (link, committed) = (&links[*peer], FxHashSet::from_iter(links[*peer].queue().iter_committed()));
            move |alias| link.holdings().contains(alias) || committed.contains(&alias)
        };
        let filters = Vec::from_iter(peers.iter().map(create_filter));
        let views = Vec::from_iter(peers.iter().zip(&filters).map(|(peer, is_held)| {
            let pass_bytes = links[*peer].budget().get_planning_bytes(context.now);
            (DeliveryView { context, index, arrivals: None, is_held, pass_bytes }, &self.demands[peer])
        }));
        let carried = AliasSet::new();
        let mut builder = SelectionBuilder::for_carrier(&context.config, context.now, index, &carried, u64::MAX);
        for (view, demand) in &views {
            builder.add_receiver(JOINT_PLAN_FACTOR * view.pass_bytes);
            view.add_needs(&mut builder, &demand.demand.forecast, demand.compute_elapsed_s(context.now));
        }
        let selections = select_jointly(builder.build(), &receivers);
        let plans = Vec::from_iter(views.iter().zip(selections).map(|((view, demand), selection)| {
            let candidates = selection.into_iter().map(|(item, score)| create_delivery(item, score));
            let mut plan = candidates.filter(|candidate| demand.demand.accepts_delivery(candidate)).collect();
            view.add_requested(&mut plan, &demand.demand, demand.compute_elapsed_s(context.now));
            plan
        }));
        drop(filters);
        for (peer, plan) in peers.into_iter().zip(plans) {
            self.arrivals.remove(&peer);
            links[peer].scheduler_mut().revise_plan(plan, context.now);
        }
    }

    /// Notes a newly held item for the linked robots, other than `sender`, that may need it.
    pub fn add_arrival(&mut self, item: &Arc<Item>, sender: Option<NodeId>, now: Timestamp) {
        if self.subscribers.is_empty() {
            return;
        }
        let mut robots: SmallVec<[NodeId; 16]> =
            iter_touched_tiles(item).filter_map(|tile| self.subscribers.get(&tile)).flatten().copied().collect();
        robots.sort_unstable();
        robots.dedup();
        for robot in robots.into_iter().filter(|robot| Some(*robot) != sender) {
            let arrivals = self.arrivals.entry(robot).or_insert(Arrivals { first_arrived_at: now, items: Vec::new() });
            arrivals.items.push(item.clone());
        }
    }

    /// Adds to the plan of `link` what has arrived since it was made, if a batch is due. With `has_joint_plans` they wait
    /// for the next of those, which brings them to all members at once.
    pub fn deliver_arrivals(&mut self, context: &Context, index: &TileIndex, link: &mut Link, has_joint_plans: bool) {
        let Some(arrived_at) = self.arrivals.get(&link.peer()).map(|arrivals| arrivals.first_arrived_at) else {
            return;
        };
        let is_ending = link.budget().end_at().is_none_or(|end_at| end_at - context.now < 2 * BUSY_BATCH_MS);
        let batch_ms = match link.queue().has_grants() {
            // The next joint plan comes sooner, unless the driver has stopped polling the beam.
            _ if has_joint_plans => 2 * BUSY_BATCH_MS,
            true => BUSY_BATCH_MS,
            // The neighbours' copies arrive as a pass starts.
            false if is_ending || !has_elapsed(context.now, link.opened_at(), IDLE_BATCH_MS) => 0,
            false => IDLE_BATCH_MS,
        };
        // On an idle beam, the batches of all members end together, so that a payload is sent once for all of them.
        let is_aligned = link.budget().takes_multicast() && !has_joint_plans && batch_ms > 0;
        let batch_start_at = if is_aligned { arrived_at - arrived_at.rem_euclid(batch_ms) } else { arrived_at };
        if has_elapsed(context.now, batch_start_at, batch_ms)
            && let Some(arrivals) = self.arrivals.remove(&link.peer())
        {
            let arrivals = TileIndex::from_items(&arrivals.items, context.fleet());
            let candidates = self.demands[&link.peer()].list_candidates(context, index, Some(&arrivals), link);
            link.scheduler_mut().submit(candidates, context.now, Some(arrived_at));
        }
    }
}

impl LinkDemand {
    fn compute_elapsed_s(&self, now: Timestamp) -> f32 {
        (now - self.received_at).clamp(0, LONG_LINK_PERIOD_MS) as f32 / 1000.0
    }

    /// Selects from `arrivals`, or else from all of `index`.
    fn list_candidates(
        &self,
        context: &Context,
        index: &TileIndex,
        arrivals: Option<&TileIndex>,
        link: &Link,
    ) -> Vec<TransferCandidate> {
        let queued: LazyCell<FxHashSet<_>, _> = LazyCell::new(|| {
            // The robot may refuse a spare copy of what it would accept as a delivery.
            let ahead = link.queue().iter_ahead(TransferClass::Delivery);
            ahead
                .filter(|transfer| transfer.priority.class != TransferClass::Spare)
                .map(|transfer| transfer.item.alias)
                // A beam often leaves the rest of a payload without a grant.
                .chain(link.budget().is_on_beam().then(|| link.queue().iter_committed()).into_iter().flatten())
                .collect()
        });
        let is_held = &|alias| link.holdings().contains(alias) || queued.contains(&alias);
        let pass_bytes = link.budget().get_planning_bytes(context.now);
        let view = DeliveryView { context, index, arrivals, is_held, pass_bytes };
        let elapsed_s = self.compute_elapsed_s(context.now);
        let mut plan = view.rank_by_forecast(&self.demand, elapsed_s);
        view.add_requested(&mut plan, &self.demand, elapsed_s);
        if plan.is_empty() && !link.scheduler().has_sent_payload() && queued.is_empty() {
            plan.extend(view.find_best_declared(&self.demand, elapsed_s));
        }
        tracing::debug!(robot = link.peer().0, candidate_count = plan.len(), "ranked deliveries");
        plan
    }
}

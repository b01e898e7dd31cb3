//! The producers of deliveries: pure functions from a demand to the candidates for one link.
//!
//! A robot's own demand and a neighbour's are the same type, and ask for payloads in three ways:
//!
//! | Part of the demand | Candidates | Priority |
//! | --- | --- | --- |
//! | Named aliases | Exactly those | An immediate deadline |
//! | Forecast | What improves on the robot's holdings | Marginal gain per byte |
//! | Declared and occupied areas | Their other distinct payloads | A small share of their own value per byte |
//! | Declared areas | The scans that add ground | The value of that ground per byte |

use std::cmp::Reverse;
use std::sync::Arc;

use cairn_model::alias::Alias;
use cairn_model::fleet::Fleet;
use cairn_model::item::Item;
use cairn_model::record_body::Demand;
use cairn_model::transfer::{Deadline, Priority, TransferClass};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::context::Context;
use crate::link::candidate::TransferCandidate;
use crate::planner::demand::RobotDemand;
use crate::planner::index::TileIndex;
use crate::planner::requests::{RequestedItem, RequestedPayloads, ScanRanking};
use crate::planner::score::{compute_own_value, to_score};
use crate::planner::selection::{HeldItems, SelectionBuilder};

/// A plan exceeds its pass by this fraction, so that the pass can end with items that fit. No item counts for more than
/// the same fraction, because the receiver may decline it.
const SURPLUS_DIVISOR: u64 = 8;

/// A [`Demand`] with its parts decoded.
pub struct DecodedDemand {
    pub encoded: Demand,
    pub forecast: RobotDemand,
    pub request: RequestedPayloads,
}

impl DecodedDemand {
    pub fn new(encoded: Demand, fleet: &Fleet) -> Self {
        let request = RequestedPayloads::decode(encoded.payload_request.clone());
        Self { forecast: RobotDemand::new(&encoded, fleet), request, encoded }
    }

    /// Returns whether the score of `candidate` exceeds the robot's price for it.
    pub fn accepts_delivery(&self, TransferCandidate { item, priority, .. }: &TransferCandidate) -> bool {
        priority.score > self.encoded.min_score
            && (priority.score > self.encoded.min_predicted_score || !self.forecast.is_speculative(item))
    }
}

/// The state that the producers read.
#[derive(Clone, Copy)]
pub struct DeliveryView<'a> {
    pub context: &'a Context,
    /// Everything that the node holds.
    pub index: &'a TileIndex,
    /// The part of `index` to select from. `None` for all of it.
    pub arrivals: Option<&'a TileIndex>,
    /// Whether the peer holds a payload, or gets it ahead of any delivery.
    pub is_held: &'a dyn Fn(Alias) -> bool,
    /// What the rest of the pass can carry.
    pub pass_bytes: u64,
}

pub fn create_delivery(item: &Arc<Item>, score: f32) -> TransferCandidate {
    TransferCandidate::new(item, Priority::new(TransferClass::Delivery, score))
}

pub fn create_named_candidate(context: &Context, item: &Arc<Item>) -> TransferCandidate {
    let score = to_score(compute_own_value(&context.config, item, context.now), item.size_bytes);
    TransferCandidate::new(item, Priority { class: TransferClass::Delivery, deadline: Deadline::Immediate, score })
}

/// Returns each item once with its highest score, best first. Equal scores keep their order.
pub fn merge_requested<'a>(items: impl Iterator<Item = RequestedItem<'a>>) -> Vec<RequestedItem<'a>> {
    // Neighbours request the same areas. An item's address identifies it without a cache miss.
    let mut best = FxHashMap::<_, (u32, RequestedItem<'a>)>::default();
    for (index, requested) in (0..).zip(items) {
        let address = Arc::as_ptr(requested.item);
        if best.get(&address).is_none_or(|(_, other)| requested.score > other.score) {
            best.insert(address, (index, requested));
        }
    }
    let mut merged = Vec::from_iter(best.into_values());
    merged.sort_unstable_by_key(|(index, requested)| (Reverse(requested.score.to_bits()), *index));
    merged.into_iter().map(|(_, requested)| requested).collect()
}

pub fn create_deliveries(ranked: &[RequestedItem<'_>]) -> Vec<TransferCandidate> {
    ranked.iter().map(|requested| create_delivery(requested.item, requested.score)).collect()
}

impl DeliveryView<'_> {
    /// Returns what adds most to the holdings in the forecast of `demand`, `elapsed_s` after it was written. Best first.
    pub fn rank_by_forecast(&self, demand: &DecodedDemand, elapsed_s: f32) -> Vec<TransferCandidate> {
        let DecodedDemand { encoded, forecast, .. } = demand;
        let selected = self
            .iter_by_gain(forecast, elapsed_s)
            .take_while(|candidate| candidate.priority.score > encoded.min_score)
            .filter(|candidate| demand.accepts_delivery(candidate));
        self.limit_to_pass(selected).collect()
    }

    /// Returns the best payload of a declared area, if `demand` has a price. A pass that is otherwise empty carries it, so
    /// a download budget that has bytes left slows such an area, but never stops it.
    pub fn find_best_declared(&self, demand: &DecodedDemand, elapsed_s: f32) -> Option<TransferCandidate> {
        if demand.encoded.min_score <= 0.0 || demand.encoded.min_score.is_infinite() {
            return None;
        }
        self.iter_by_gain(&demand.forecast, elapsed_s)
            .find(|candidate| !demand.forecast.is_speculative(&candidate.item))
    }

    fn iter_by_gain(&self, forecast: &RobotDemand, elapsed_s: f32) -> impl Iterator<Item = TransferCandidate> {
        let Self { context, index, arrivals, .. } = *self;
        let mut builder =
            SelectionBuilder::for_receiver(&context.config, context.now, arrivals.unwrap_or(index), u64::MAX);
        self.add_needs(&mut builder, forecast, elapsed_s);
        builder.build().map(|selected| create_delivery(selected.item, selected.score))
    }

    /// Describes the current receiver of `builder` by `forecast`, `elapsed_s` after it was written.
    pub fn add_needs(&self, builder: &mut SelectionBuilder<'_>, forecast: &RobotDemand, elapsed_s: f32) {
        let held = HeldItems { index: self.arrivals.and(Some(self.index)), contains: self.is_held };
        for tile in self.arrivals.map_or_else(|| forecast.iter_tiles().collect(), TileIndex::list_tiles) {
            let weights = forecast.iter_weights(tile, elapsed_s);
            builder.add_tile(tile, &held, |need| forecast.describe_need(need, tile, weights));
        }
    }

    /// Adds to `plan` the distinct payloads and the scans that `demand` requests, in the robot's own pass.
    pub fn add_requested(&self, plan: &mut Vec<TransferCandidate>, demand: &DecodedDemand, elapsed_s: f32) {
        self.append_unplanned(plan, &self.rank_redundant(demand));
        self.merge_scans(plan, demand, Some(elapsed_s));
    }

    /// Returns the distinct payloads of the areas that `demand` requests, best first. The scores are low, so these
    /// payloads leave only where nothing better waits.
    pub fn rank_redundant(&self, demand: &DecodedDemand) -> Vec<TransferCandidate> {
        let (Context { config, now, .. }, index) = (self.context, self.arrivals.unwrap_or(self.index));
        create_deliveries(&demand.request.rank_distinct(config, index, self.is_held, demand.encoded.min_score, *now))
    }

    /// Adds to `plan` the scans that add ground to the areas that `demand` requests. One that it has keeps the higher score.
    ///
    /// `elapsed_s` is the age of the forecast, in the robot's own pass. A neighbour passes `None`, so that its scans compete
    /// with its other copies only by the cells that they add.
    pub fn merge_scans(&self, plan: &mut Vec<TransferCandidate>, demand: &DecodedDemand, elapsed_s: Option<f32>) {
        let Context { config, now, .. } = self.context;
        let ranking = ScanRanking {
            arrivals: self.arrivals,
            forecast: elapsed_s.map(|elapsed_s| (&demand.forecast, elapsed_s)),
            ..ScanRanking::new(config, self.index, demand.encoded.min_score, *now)
        };
        let ranked = ranking.rank_scans(&demand.request, self.is_held);
        let scores: FxHashMap<_, _> = ranked.iter().map(|requested| (requested.item.alias, requested.score)).collect();
        for TransferCandidate { item, priority, .. } in plan.iter_mut().filter(|_| !scores.is_empty()) {
            priority.score = scores.get(&item.alias).map_or(priority.score, |score| score.max(priority.score));
        }
        self.append_unplanned(plan, &create_deliveries(&ranked));
    }

    /// Appends to `plan` the first of `ranked` that neither it nor the peer has, up to the volume of the pass.
    pub fn append_unplanned(&self, plan: &mut Vec<TransferCandidate>, ranked: &[TransferCandidate]) {
        if ranked.is_empty() {
            return;
        }
        let planned: FxHashSet<_> = plan.iter().map(|candidate| candidate.item.alias).collect();
        let is_unplanned = |alias| !planned.contains(&alias) && !(self.is_held)(alias);
        plan.extend(self.limit_to_pass(ranked.iter().filter(|candidate| is_unplanned(candidate.item.alias)).cloned()));
    }

    /// Returns the prefix of `ranked` that fills the pass. An item larger than the pass goes in ranges.
    fn limit_to_pass(
        &self,
        ranked: impl Iterator<Item = TransferCandidate>,
    ) -> impl Iterator<Item = TransferCandidate> {
        let plan_bytes = self.pass_bytes + self.pass_bytes / SURPLUS_DIVISOR;
        let mut total_bytes = 0;
        ranked.take_while(move |candidate| {
            let has_space = total_bytes <= plan_bytes;
            total_bytes += u64::from(candidate.item.size_bytes).min(plan_bytes / SURPLUS_DIVISOR + 1);
            has_space
        })
    }
}

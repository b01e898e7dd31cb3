//! Filling the station uplink that staging leaves idle.
//!
//! Most satellites that a station meets will pass no robot for hours. They take what the fleet as a whole still lacks
//! of the areas near its robots. A robot meets several satellites before an entry, so each satellite prefers a
//! different pseudo-random part of that stock, which needs no coordination between stations.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::record::RecordKind;
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Node;
use crate::config::Policy;
use crate::driver::Transfer;
use crate::planner::demand::RobotDemand;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::send_queue::get_link_bytes;
use crate::timer::Timer;

/// Stock is for passes beyond the staging horizon, so it leaves after nearly everything that is staged.
const STOCK_DISCOUNT: f32 = 1e-4;

/// Of the robots that demand a tile, about this many stand for all, so that a busy tile costs no more than others.
const SAMPLED_ROBOT_COUNT: u32 = 2;

#[derive(Default)]
pub struct Stock {
    /// By descending score.
    items: Vec<(f32, Alias, Arc<Item>)>,
    /// How many robots demanded each tile in the last ranking.
    robot_counts: FxHashMap<Tile, u32>,
    ranking: Option<Ranking>,
    ranking_timer: Timer,
}

impl Stock {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

/// A ranking in progress. It takes one robot per tick, so that no link ever waits for it.
#[derive(Default)]
struct Ranking {
    remaining_robots: Vec<NodeId>,
    scores: FxHashMap<Alias, (f32, Arc<Item>)>,
    robot_counts: FxHashMap<Tile, u32>,
}

fn compute_hash(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one(value))
}

impl Node {
    /// Relaying between stations uses all idle uplink itself.
    pub(super) fn is_stocking(&self) -> bool {
        self.config.policy == Policy::Utility
            && self.config.tuning.use_stocking
            && self.role == Role::Station
            && !self.has_live_remote_station()
    }

    /// Advances the ranking of items by their gain summed over every robot that lacks them.
    pub(super) fn rank_stock(&mut self) {
        let period_ms =
            (i64::from(self.config.tuning.stock_period_s) * 1000).min(60_000 + (self.now - self.started_at).abs() / 2);
        if self.stock.ranking.is_none() && self.stock.ranking_timer.poll(self.now, period_ms) && self.is_stocking() {
            let remaining_robots = self.records.iter_kind(RecordKind::DEMAND).map(|record| record.key.author).collect();
            let ranking = self.stock.ranking.insert(Ranking { remaining_robots, ..Ranking::default() });
            ranking.scores.reserve(self.stock.items.len());
        }
        let Some(mut ranking) = self.stock.ranking.take() else { return };
        if let Some(robot) = ranking.remaining_robots.pop() {
            self.add_stock_scores(&mut ranking, robot);
            self.stock.ranking = Some(ranking);
            return;
        }
        self.stock.robot_counts = ranking.robot_counts;
        self.stock.items = ranking.scores.into_iter().map(|(alias, (score, item))| (score, alias, item)).collect();
        self.stock.items.sort_unstable_by_key(|(score, alias, _)| (std::cmp::Reverse(score.to_bits()), *alias));
        self.sessions.values_mut().for_each(|session| session.invalidate_plan(self.now));
    }

    fn add_stock_scores(&self, ranking: &mut Ranking, robot: NodeId) {
        let demand: Demand = self.records.decode_singleton(RecordKind::DEMAND, robot).unwrap_or_default();
        let (tuning, forecast) = (&self.config.tuning, RobotDemand::new(&demand, &self.config.fleet));
        let mut builder = SelectionBuilder::for_receiver(&self.config, self.now, &self.index, u64::MAX);
        for tile in forecast.iter_tiles() {
            *ranking.robot_counts.entry(tile).or_default() += 1;
            let stride = self.stock.robot_counts.get(&tile).map_or(1, |count| count.div_ceil(SAMPLED_ROBOT_COUNT));
            if compute_hash((robot, demand.issued_at)).is_multiple_of(stride.into()) {
                // By the time of the delivery, the robot has been through its likeliest area.
                let adjust_weight =
                    |(mask, weight): (_, f32)| (mask, weight.min(tuning.max_stock_weight).sqrt() * stride as f32);
                let weights = forecast.iter_weights(tile, tuning, 0.0).map(adjust_weight);
                builder.add_tile(tile, &HeldItems::NONE, |need| forecast.describe_need(need, tile, weights));
            }
        }
        for selected in builder.build() {
            ranking.scores.entry(selected.alias).or_insert_with(|| (0.0, selected.item.clone())).0 += selected.score;
        }
    }

    /// Returns up to `budget_bytes` of stock outside `excluded`, in the order in which `satellite` prefers it.
    pub(super) fn select_stock(
        &self,
        satellite: NodeId,
        excluded: &AliasSet,
        mut budget_bytes: u64,
        eligible_at: Option<Timestamp>,
    ) -> Vec<Transfer> {
        // A satellite that comes late in an item's order of satellites is unlikely to be the first to deliver it.
        let preferences: [f32; 64] =
            std::array::from_fn(|rank| (-self.config.tuning.stock_diversity * rank as f32 / 64.0).exp());
        let get_preference = |alias: Alias| preferences[compute_hash((satellite, alias)) as usize % 64];
        let mut unranked = self.stock.items.iter().enumerate().peekable();
        let mut ranked = std::collections::BinaryHeap::<(u32, usize)>::new();
        let mut transfers = Vec::new();
        while budget_bytes > 0 {
            while let Some((index, (score, alias, _))) =
                unranked.next_if(|(_, entry)| ranked.peek().is_none_or(|best| entry.0.to_bits() > best.0))
            {
                ranked.push(((score * get_preference(*alias)).to_bits(), index));
            }
            let Some((score_bits, index)) = ranked.pop() else { break };
            let (_, alias, item) = &self.stock.items[index];
            if !excluded.contains(*alias) {
                budget_bytes = budget_bytes.saturating_sub(get_link_bytes(item.size_bytes));
                transfers.push(self.create_transfer(
                    item,
                    TransferClass::Delivery,
                    f32::from_bits(score_bits) * STOCK_DISCOUNT,
                    eligible_at,
                ));
            }
        }
        transfers
    }
}

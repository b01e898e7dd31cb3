//! Speculative prefetch, which fills the station uplink that staging leaves idle.
//!
//! Most satellites that a station meets will pass no robot for hours. They take what the fleet as a whole still lacks
//! of the areas near its robots. A robot meets several satellites before an entry, so each satellite prefers a
//! different pseudo-random part of that ranking, which needs no coordination between stations.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use cairn_model::alias::Alias;
use cairn_model::fleet::NodeId;
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::transfer::TransferClass;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::reachability::has_live_remote_station;
use crate::contacts::get_link_bytes;
use crate::context::Context;
use crate::driver::Transfer;
use crate::planner::demand::RobotDemand;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::planner::strategy::get_strategy;
use crate::services::Services;
use crate::staging::Load;
use crate::timer::Timer;

/// Prefetch is for passes beyond the staging horizon, so it leaves after nearly everything that is staged.
const PREFETCH_DISCOUNT: f32 = 1e-4;

/// Of the robots that demand a tile, about this many stand for all, so that a busy tile costs no more than others.
const SAMPLED_ROBOT_COUNT: u32 = 2;

#[derive(Default)]
pub struct Prefetch {
    /// By descending score.
    items: Vec<(f32, Alias, Arc<Item>)>,
    /// How many robots demanded each tile in the last ranking.
    robot_counts: FxHashMap<Tile, u32>,
    ranking: Option<Ranking>,
    ranking_timer: Timer,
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

/// Relaying between stations uses all idle uplink itself.
pub fn is_prefetching(services: &Services) -> bool {
    let config = &services.context.config;
    get_strategy(config.policy).is_speculative() && config.tuning.use_stocking && !has_live_remote_station(services)
}

impl Prefetch {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Advances the ranking of items by their gain summed over every robot that lacks them. Returns whether it has ended.
    pub fn advance_ranking(&mut self, services: &Services) -> bool {
        let context = &services.context;
        let period_ms = (i64::from(context.tuning().stock_period_s) * 1000)
            .min(60_000 + (context.now - context.started_at).abs() / 2);
        if self.ranking.is_none() && self.ranking_timer.poll(context.now, period_ms) && is_prefetching(services) {
            let remaining_robots = services.records.iter_demands().map(|(robot, _)| robot).collect();
            let ranking = self.ranking.insert(Ranking { remaining_robots, ..Ranking::default() });
            ranking.scores.reserve(self.items.len());
        }
        let Some(mut ranking) = self.ranking.take() else { return false };
        if let Some(robot) = ranking.remaining_robots.pop() {
            self.add_scores(services, &mut ranking, robot);
            self.ranking = Some(ranking);
            return false;
        }
        self.robot_counts = ranking.robot_counts;
        self.items = ranking.scores.into_iter().map(|(alias, (score, item))| (score, alias, item)).collect();
        self.items.sort_unstable_by_key(|(score, alias, _)| (std::cmp::Reverse(score.to_bits()), *alias));
        true
    }

    fn add_scores(&self, services: &Services, ranking: &mut Ranking, robot: NodeId) {
        let context = &services.context;
        let tuning = context.tuning();
        let Some(demand) = services.records.get_demand(robot) else { return };
        let forecast = RobotDemand::new(demand, context.fleet());
        let mut builder =
            SelectionBuilder::for_receiver(&context.config, context.now, services.inventory.index(), u64::MAX);
        for tile in forecast.iter_tiles() {
            *ranking.robot_counts.entry(tile).or_default() += 1;
            let stride = self.robot_counts.get(&tile).map_or(1, |count| count.div_ceil(SAMPLED_ROBOT_COUNT));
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

    /// Returns up to `budget_bytes` of what the satellite of `load` lacks, in the order in which it prefers it.
    pub fn select_transfers(&self, context: &Context, load: &Load, mut budget_bytes: u64) -> Vec<Transfer> {
        // A satellite that comes late in an item's order of satellites is unlikely to be the first to deliver it.
        let preferences: [f32; 64] =
            std::array::from_fn(|rank| (-context.config.tuning.stock_diversity * rank as f32 / 64.0).exp());
        let get_preference = |alias: Alias| preferences[compute_hash((load.satellite, alias)) as usize % 64];
        let mut unranked = self.items.iter().enumerate().peekable();
        let mut ranked = std::collections::BinaryHeap::<(u32, usize)>::new();
        let mut transfers = Vec::new();
        while budget_bytes > 0 {
            while let Some((index, (score, alias, _))) =
                unranked.next_if(|(_, entry)| ranked.peek().is_none_or(|best| entry.0.to_bits() > best.0))
            {
                ranked.push(((score * get_preference(*alias)).to_bits(), index));
            }
            let Some((score_bits, index)) = ranked.pop() else { break };
            let (_, alias, item) = &self.items[index];
            if !load.carried.contains(*alias) {
                budget_bytes = budget_bytes.saturating_sub(get_link_bytes(item.size_bytes));
                transfers.push(Transfer::new(
                    item,
                    TransferClass::Delivery,
                    f32::from_bits(score_bits) * PREFETCH_DISCOUNT,
                    context.now,
                    load.eligible_at,
                ));
            }
        }
        transfers
    }
}

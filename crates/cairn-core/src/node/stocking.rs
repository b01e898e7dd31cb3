//! Filling the station uplink that staging leaves idle.
//!
//! Most satellites that a station meets will pass no robot for hours. They take what the fleet as a whole still lacks
//! of the areas near its robots. A robot meets several satellites before an entry, so each satellite prefers a
//! different pseudo-random part of that stock, which needs no coordination between stations.

use std::hash::BuildHasher;
use std::sync::Arc;

use prost::Message as _;
use rustc_hash::FxBuildHasher;

use super::Node;
use crate::Timestamp;
use crate::alias::{Alias, AliasSet};
use crate::driver::TransferClass;
use crate::item::Item;
use crate::planner::demand::add_robot_demand;
use crate::planner::selection::Selection;
use crate::record::RecordKind;
use crate::record_body::Demand;
use crate::send_queue::get_link_bytes;
use crate::session::Session;
use crate::timer::Timer;

/// Stock is for passes beyond the staging horizon, so it leaves after nearly everything that is staged.
const STOCK_DISCOUNT: f32 = 1e-4;

#[derive(Default)]
pub struct Stock {
    /// By descending score.
    items: Vec<(f32, Alias, Arc<Item>)>,
    ranking_timer: Timer,
}

impl Node {
    /// Ranks items by their gain summed over every robot that lacks them.
    fn rank_stock(&mut self) {
        let tuning = &self.config.tuning;
        let mut scores = rustc_hash::FxHashMap::<Alias, (f32, &Arc<Item>)>::default();
        for record in self.records.iter_kind(RecordKind::DEMAND) {
            let demand = Demand::decode(record.body()).unwrap_or_default();
            let mut selection = Selection::new(&self.config, self.now);
            let receiver = selection.add_receiver(u64::MAX);
            // By the time of the delivery, the robot has been through its likeliest area.
            let get_weight = |_, weight: f32| weight.min(tuning.max_stock_weight).sqrt();
            add_robot_demand(&mut selection, receiver, &demand.decode_forecast(), demand.issued_at, 0.0, get_weight);
            selection.add_indexed_candidates(&self.index, |_| false);
            selection
                .for_each(|selected| scores.entry(selected.alias).or_insert((0.0, selected.item)).0 += selected.score);
        }
        self.stock.items = scores.into_iter().map(|(alias, (score, item))| (score, alias, item.clone())).collect();
        self.stock.items.sort_unstable_by_key(|(score, alias, _)| (std::cmp::Reverse(score.to_bits()), *alias));
    }

    /// Queues up to `budget_bytes` of stock outside `excluded`.
    pub(super) fn enqueue_stock(
        &mut self,
        session: &mut Session,
        excluded: &AliasSet,
        mut budget_bytes: u64,
        eligible_at: Option<Timestamp>,
    ) {
        if self.stock.ranking_timer.poll(self.now, i64::from(self.config.tuning.stock_period_s) * 1000) {
            self.rank_stock();
        }
        // A satellite that comes late in an item's order of satellites is unlikely to be the first to deliver it.
        let preferences: [f32; 64] =
            std::array::from_fn(|rank| (-self.config.tuning.stock_diversity * rank as f32 / 64.0).exp());
        let get_preference = |alias: Alias| {
            preferences[FxBuildHasher.hash_one(FxBuildHasher.hash_one((session.peer, alias))) as usize % 64]
        };
        let mut unranked = self.stock.items.iter().enumerate().peekable();
        let mut ranked = std::collections::BinaryHeap::<(u32, usize)>::new();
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
                session.queue.push(self.create_transfer(
                    item,
                    TransferClass::Delivery,
                    f32::from_bits(score_bits) * STOCK_DISCOUNT,
                    eligible_at,
                ));
            }
        }
    }
}

//! The payloads that add no cell, which a station loads onto a satellite for the declared and occupied areas of its robots.
//!
//! Ranking them reads the request of every such robot. They leave only where nothing better waits, so a busy link omits
//! those that score far below its plan, and keeps the ranking through several plans. See journal/control-bytes.md.

use std::collections::BTreeMap;

use cairn_model::fleet::NodeId;
use cairn_model::record_body::Demand;

use crate::contacts::{get_link_bytes, list_served_robots};
use crate::context::Context;
use crate::delivery::ranking::{DeliveryView, create_deliveries, merge_requested};
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::link::plan_timer::BUSY_PERIOD_MS;
use crate::planner::index::TileIndex;
use crate::planner::requests::{RequestedPayloads, ScanRanking};
use crate::records::table::RecordTable;
use crate::timer::Timer;

/// A ranking reaches down to this share of its plan's price, so that it outlasts a fall of that price.
const MIN_PRICE_SHARE: f32 = 0.5;
/// An idle link keeps its ranking this long for each request in it, so that the cost does not grow with the fleet. Up to
/// 100 requests are then ranked at each plan.
const IDLE_MS_PER_REQUEST: i64 = 50;
const MIN_JOB_REQUEST_COUNT: usize = 8;
/// Each job removes its own duplicates, so fewer jobs leave less for the serial merge.
const MAX_JOB_COUNT: usize = 8;

/// Returns the score of the first of `plan` that exceeds `pass_bytes`, or zero if all fit.
fn compute_price(plan: &[TransferCandidate], pass_bytes: u64) -> f32 {
    let mut total_bytes = 0;
    let is_excess = |candidate: &&TransferCandidate| {
        total_bytes += get_link_bytes(candidate.item.size_bytes);
        total_bytes > pass_bytes
    };
    plan.iter().find(is_excess).map_or(0.0, |candidate| candidate.priority.score)
}

#[derive(Default)]
struct Ranking {
    timer: Timer,
    /// Lower scores were left out.
    min_score: f32,
    request_count: usize,
    candidates: Vec<TransferCandidate>,
}

/// By linked satellite.
#[derive(Default)]
pub struct RedundantLoads(BTreeMap<NodeId, Ranking>);

impl RedundantLoads {
    pub fn append_load(
        &mut self,
        context: &Context,
        index: &TileIndex,
        records: &RecordTable,
        link: &Link,
        plan: &mut Vec<TransferCandidate>,
    ) {
        let is_held = &|alias| link.holdings().contains(alias);
        let pass_bytes = link.budget().get_planning_bytes(context.now);
        let view = DeliveryView { context, index, arrivals: None, is_held, pass_bytes };
        if pass_bytes == 0 {
            return;
        }
        // A link that is idle after a plan has not used it, perhaps because the satellite has no space for its items.
        let is_idle = link.scheduler().is_idle() && self.0.contains_key(&link.peer());
        let price = if is_idle { 0.0 } else { compute_price(plan, pass_bytes) };
        let ranking = self.0.entry(link.peer()).or_default();
        let idle_period_ms = (ranking.request_count as i64 * IDLE_MS_PER_REQUEST).min(BUSY_PERIOD_MS);
        let period_ms = if is_idle { idle_period_ms } else { BUSY_PERIOD_MS };
        if ranking.timer.poll(context.now, period_ms) || price < ranking.min_score {
            ranking.min_score = MIN_PRICE_SHARE * price;
            let robots = list_served_robots(context, link.peer());
            let demands = Vec::from_iter(robots.into_iter().filter_map(|robot| records.get_demand(robot)));
            let rank_demand = |demand: &&Demand| {
                let request = RequestedPayloads::decode(demand.payload_request.clone());
                let (config, min_score) = (&context.config, demand.min_score.max(ranking.min_score));
                let distinct = request.rank_distinct(config, index, is_held, min_score, context.now);
                distinct
                    .into_iter()
                    .chain(ScanRanking::new(config, index, min_score, context.now).rank_scans(&request, is_held))
            };
            let job_length = demands.len().div_ceil(MAX_JOB_COUNT).max(MIN_JOB_REQUEST_COUNT);
            let ranked = context
                .map_chunks(&demands, job_length, |demands| merge_requested(demands.iter().flat_map(rank_demand)));
            ranking.request_count = demands.len();
            ranking.candidates = create_deliveries(&merge_requested(ranked.into_iter().flatten()));
        }
        view.append_unplanned(plan, &ranking.candidates);
    }

    pub fn remove_link(&mut self, satellite: NodeId) {
        self.0.remove(&satellite);
    }
}

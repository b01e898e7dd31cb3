//! The redundant payloads that a station loads onto a satellite for the declared and occupied areas of its coming robots.
//!
//! Ranking them reads the request of every such robot, and costs as much as the placement. They leave only where nothing
//! better waits, so a busy link keeps their ranking through several plans. See journal/link-scheduler.md.

use std::collections::BTreeMap;

use cairn_model::fleet::NodeId;

use crate::contacts::list_served_robots;
use crate::context::Context;
use crate::delivery::ranking::DeliveryView;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::link::plan_timer::BUSY_PERIOD_MS;
use crate::planner::index::TileIndex;
use crate::planner::requests::RequestedPayloads;
use crate::records::table::RecordTable;
use crate::timer::Timer;

#[derive(Default)]
struct Ranking {
    timer: Timer,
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
        let ranking = self.0.entry(link.peer()).or_default();
        if ranking.timer.poll(context.now, BUSY_PERIOD_MS) || link.scheduler().is_idle() {
            let demands =
                list_served_robots(context, link.peer()).into_iter().filter_map(|robot| records.get_demand(robot));
            let requests: Vec<_> = demands
                .map(|demand| (RequestedPayloads::decode(demand.payload_request.clone()), demand.min_score))
                .collect();
            ranking.candidates = view.rank_redundant(requests.iter().map(|(request, min_score)| (request, *min_score)));
        }
        view.append_unplanned(plan, &ranking.candidates);
    }

    pub fn remove_link(&mut self, satellite: NodeId) {
        self.0.remove(&satellite);
    }
}

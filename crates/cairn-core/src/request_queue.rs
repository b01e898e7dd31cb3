//! Queues the distinct payloads of robots' declared and occupied areas that a plan has left out as redundant.

use cairn_model::Timestamp;
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;

use crate::contacts::get_link_bytes;
use crate::context::Context;
use crate::driver::Transfer;
use crate::link::connection::Link;
use crate::planner::index::TileIndex;
use crate::planner::requests::RequestedPayloads;

/// Adds to the plan of `link` the best items of `index` that `demands` request, up to what the link can still carry.
/// Their scores are low, so they leave only where nothing better waits.
pub fn enqueue_redundant<'a>(
    context: &Context,
    index: &TileIndex,
    demands: impl Iterator<Item = &'a Demand>,
    link: &mut Link,
    eligible_at: Option<Timestamp>,
) {
    let mut requests = demands.filter(|demand| !demand.payload_request.is_empty()).peekable();
    if requests.peek().is_none() {
        return;
    }
    let mut queued = link.queue().collect_aliases();
    let is_excluded = |alias| queued.contains(alias) || link.peer_state().holdings.contains(alias);
    let mut ranked = Vec::new();
    for demand in requests {
        let request = RequestedPayloads::decode(demand.payload_request.clone());
        let items = request.rank_distinct(&context.config, index, is_excluded, context.now);
        ranked.extend(items.into_iter().take_while(|requested| requested.score > demand.min_score));
    }
    ranked.sort_by(|left, right| right.score.total_cmp(&left.score));
    let mut remaining_bytes = link.budget().get_planning_bytes(context.now);
    for requested in ranked.into_iter().filter(|requested| queued.insert(requested.item.alias)) {
        let class = TransferClass::Delivery;
        link.enqueue_transfer(Transfer::new(requested.item, class, requested.score, context.now, eligible_at));
        let Some(rest) = remaining_bytes.checked_sub(get_link_bytes(requested.item.size_bytes)) else { break };
        remaining_bytes = rest;
    }
}

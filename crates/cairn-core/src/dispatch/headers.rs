//! Connects the [`HeaderExchange`] to the node's payloads, links, quota and demands.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_codec::GROUPED_HEADER_FORMAT;
use cairn_model::header_storage::WrittenHeaders;

use crate::contacts::list_served_robots;
use crate::context::Context;
use crate::driver::Action;
use crate::headers::{DemandedHistory, PayloadSource};
use crate::inventory::StoredRange;
use crate::planner::score::is_hazard;
use crate::planner::strategy::get_strategy;
use crate::role::{InventoryChange, RoleHandler};
use crate::services::Services;

fn uses_groups(context: &Context) -> bool {
    context.fleet().header_format >= GROUPED_HEADER_FORMAT
}

pub fn open_link(services: &mut Services, peer: NodeId) {
    let Services { context, links, headers, .. } = services;
    if context.tuning().use_headers && get_strategy(context.config.policy).is_speculative() {
        let link = &links[peer];
        let relayed_bytes = link.budget().get_planning_bytes(context.now) as f64 * context.tuning().header_relay_share;
        headers.open_link(peer, link.peer_role(), relayed_bytes as u64);
        if link.peer_role() == Role::Satellite
            && uses_groups(context)
            && let Some(end_at) = link.budget().end_at()
        {
            headers.set_pass_end(peer, end_at, context.now);
        }
    }
}

/// `stored` has made its payload held.
pub fn add_payload(services: &mut Services, stored: &StoredRange) {
    let context = &services.context;
    let is_upload = match stored.sender {
        None => true,
        Some(sender) if context.role == Role::Station => context.fleet().get_role(sender) != Some(Role::Station),
        Some(sender) => sender == stored.item.alias.stream.source(),
    };
    let source = if is_upload { PayloadSource::Upload } else { PayloadSource::Other };
    if stored.sender.is_some() && uses_groups(context) {
        return services.headers.add_received_payload(&stored.item, source, context.now);
    }
    services.headers.add_payload(&stored.item, source, context.now);
    if stored.item.is_correction || is_hazard(&context.fleet().model, &stored.item) {
        services.headers.close_group();
    }
}

/// See [`crate::driver::Event::HeadersWritten`]. New headers displace cached payloads.
pub fn finish_write(services: &mut Services, role: &mut dyn RoleHandler, id: u32, result: Option<WrittenHeaders>) {
    let Services { context, inventory, headers, .. } = services;
    let previous_bytes = headers.get_excess_bytes();
    headers.finish_write(id, result, context.now);
    inventory.set_header_bytes(headers.get_excess_bytes());
    if headers.get_excess_bytes() > previous_bytes && inventory.get_shortfall_bytes(0) > 0 {
        role.handle_inventory_change(services, InventoryChange::CapacityChanged);
    }
}

pub fn handle_tick(services: &mut Services, role: &mut dyn RoleHandler) {
    // A pin that has prevented the eviction of `finish_write` may have expired.
    if services.context.role == Role::Robot && services.inventory.has_header_shortfall() {
        role.handle_inventory_change(services, InventoryChange::CapacityChanged);
    }
    // A shortfall can also end without those payloads, as when a download that had reserved space becomes evictable.
    if services.inventory.get_shortfall_bytes(0) == 0 {
        services.eviction.release_withheld();
    }
    let Services { context, inventory, records, headers, .. } = services;
    headers.handle_tick(inventory.held(), context.now);
    for peer in headers.poll_history_peers(context.now) {
        let demanded = list_served_robots(context, peer).into_iter().filter_map(|robot| {
            let demand = records.get_demand(robot)?;
            Some(DemandedHistory { robot, tiles: &demand.history_tiles, holdings: &demand.history_holdings })
        });
        headers.set_demanded_history(peer, &Vec::from_iter(demanded));
    }
}

/// Appends the exchange's actions, after balancing its space with that of the payloads.
pub fn poll_actions(services: &mut Services, suspends_claims: bool, actions: &mut Vec<Action>) {
    let Services { context, inventory, links, headers, counters, .. } = services;
    headers.set_spare_bytes(inventory.get_spare_bytes());
    inventory.set_header_bytes(headers.get_excess_bytes());
    headers.set_claims_suspended(suspends_claims, context.now);
    headers.poll_actions(context.now, actions);
    while let Some(peer) = headers.pop_due_peer() {
        if context.role == Role::Station {
            headers.set_claim_withheld(peer, links[peer].exchange().blocks_claims());
            let link = &links[peer];
            let is_contended = link.peer_role() == Role::Satellite && !link.scheduler().is_idle();
            let history_rate = link.budget().get_rate() * context.tuning().header_history_share;
            headers.set_history_rate(peer, is_contended.then_some(history_rate));
        }
        while let Some(max_bytes) = links[peer].scheduler().get_header_limit_bytes()
            && let Some((action, size_bytes)) = headers.poll_message(peer, max_bytes, context.now)
        {
            if matches!(action, Action::SendHeaders { .. }) {
                links[peer].scheduler_mut().set_unsent_headers(true);
            }
            links[peer].scheduler_mut().record_header_bytes(size_bytes as u64);
            counters.control_bytes_sent += size_bytes as u64;
            actions.push(action);
        }
    }
}

/// See [`crate::driver::Event::HeadersSent`].
pub fn resume_link(services: &mut Services, peer: NodeId) {
    if let Some(link) = services.links.get_mut(peer) {
        link.scheduler_mut().set_unsent_headers(false);
        services.headers.resume_link(peer);
    }
}

//! Connects the [`crate::link::beam::BeamScheduler`] to the node's payloads and role.

use super::links::record_departure;
use crate::beam::{BeamBacklog, BeamTransfer};
use crate::driver::Transfer;
use crate::role::RoleHandler;
use crate::services::Services;

/// See [`crate::Node::poll_beam`].
pub fn poll_beam(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    backlog: &BeamBacklog,
    transfers: &mut Vec<BeamTransfer>,
) -> bool {
    let Services { context, inventory, links, beam, .. } = services;
    let first_index = transfers.len();
    let is_needed = |transfer: &Transfer| inventory.may_contain(transfer.item.alias);
    let has_grants = beam.poll_transfers(context, links, backlog, is_needed, transfers);
    for BeamTransfer { peer, transfer, .. } in &transfers[first_index..] {
        record_departure(services, role, *peer, transfer);
    }
    let Services { context, inventory, links, beam, deliveries, .. } = services;
    let members = beam.poll_joint_plan(links, backlog, context.now);
    if !members.is_empty() {
        deliveries.plan_jointly(context, inventory.index(), links, members);
        beam.rank_new_plans(links, backlog, context.now);
    }
    has_grants
}

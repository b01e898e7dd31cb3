//! Serves the payloads that robots name in their intents, on the links of any role.

use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};

use crate::contacts::list_served_robots;
use crate::planner::requests::RequestedPayloads;
use crate::services::Services;

/// Reads which payloads the robot `peer`, or the robots that the satellite `peer` will pass, have named.
pub fn update_named(services: &mut Services, peer: NodeId) {
    let Services { context, records, deliveries, named_payloads, .. } = services;
    let mut named = AliasSet::new();
    for robot in list_served_robots(context, peer) {
        let is_linked = context.fleet().get_role(peer) == Some(Role::Robot);
        if let Some(demand) = if is_linked { deliveries.get_demand(robot) } else { records.get_demand(robot) } {
            named.insert_all(&RequestedPayloads::decode_named(demand.payload_request.clone()));
        }
    }
    named_payloads.set_named(peer, &named);
    enqueue_named(services, peer);
}

pub fn enqueue_named(services: &mut Services, peer: NodeId) {
    services.named_payloads.enqueue_named(&services.context, &services.inventory, &mut services.links[peer]);
}

//! Relaying for stations that a fault has cut off from the terrestrial links, when they lack more than the uplinks can carry.
//!
//! The satellites that uploads took bring such a station most of them anyway, and its links bring the rest once they return.
//! So a relay precedes prefetch only if it arrives soon, and no satellite that already holds it arrives in time.
//! journal/ground-network.md has the measurements.

use std::collections::BTreeMap;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};

use crate::contacts::iter_coming_contacts;
use crate::context::Context;
use crate::planner::placement::Holders;
use crate::station::topology::Topology;

/// A satellite that meets no target within this many cycles takes only spare copies.
const MAX_ROUTE_CYCLES: f64 = 1.0;
/// A holder is in time if it arrives within this many cycles after the satellite that is being loaded.
const SLACK_CYCLES: f64 = 1.75;
/// A holder that has met the target within this many cycles may have delivered, although no receipt has returned.
const RECEIPT_CYCLES: f64 = 1.5;

/// Returns whether the plan connects each of `targets` to this station over terrestrial links, and open links do not.
pub fn are_cut_off(context: &Context, topology: &Topology, targets: &[NodeId]) -> bool {
    let mut planned = vec![context.id()];
    let mut index = 0;
    while let Some(&station) = planned.get(index) {
        for contact in iter_coming_contacts(context, station, Role::Station, 0) {
            planned.extend(Some(contact.get_peer(station)).filter(|peer| !planned.contains(peer)));
        }
        index += 1;
    }
    targets.iter().all(|station| planned.contains(station) && !topology.is_connected(*station))
}

/// Returns the members of `aliases` that would probably be late unless `satellite` takes them. `receipts` has what each
/// target has receipted.
pub fn filter_late(
    context: &Context,
    holders: &Holders,
    satellite: NodeId,
    receipts: &BTreeMap<NodeId, AliasSet>,
    aliases: &AliasSet,
) -> AliasSet {
    let to_ms = |cycles: f64| (cycles * context.cycle_ms() as f64) as i64;
    let mut passes = iter_coming_contacts(context, satellite, Role::Station, to_ms(MAX_ROUTE_CYCLES));
    let Some(pass) = passes.find(|pass| receipts.contains_key(&pass.get_peer(satellite))) else {
        return AliasSet::new();
    };
    // If most stations are targets, this one is cut off, and they probably reach each other.
    let is_minority = 2 * receipts.len() > context.fleet().iter_role(Role::Station).count();
    let (from, until) = (context.now - to_ms(RECEIPT_CYCLES), pass.start_at + to_ms(SLACK_CYCLES));
    let (mut late, mut carriers) = (aliases.clone(), Vec::new());
    for (&target, receipted) in
        receipts.iter().filter(|(target, _)| is_minority || **target == pass.get_peer(satellite))
    {
        late.remove_all(receipted);
        carriers.extend(context.config.plan.iter_contacts(target, from, until).map(|contact| contact.get_peer(target)));
    }
    holders.filter_unheld(&late, &carriers)
}

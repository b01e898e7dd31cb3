//! Faults that never end. The rest of the fleet stays connected without their nodes, so it must go on saving.

use cairn_model::fleet::{NodeId, Role};
use petgraph::unionfind::UnionFind;
use rand::{Rng, RngExt};

use super::faults::{Site, choose_site};
use crate::scenario::{Fault, FaultKind, Scenario};

/// Makes a satellite or a station unable to deliver from a time before `until_s`, if the fleet can spare it.
pub fn add_permanent_fault(scenario: &mut Scenario, until_s: f64, random: &mut impl Rng) {
    let role = if random.random_bool(0.5) { Role::Satellite } else { Role::Station };
    let Site { node, start_s, .. } = choose_site(scenario, role, until_s, random);
    if !can_spare_node(scenario, node) {
        return;
    }
    let kinds = match random.random_range(0..3) {
        0 => vec![FaultKind::DiskFull { free_bytes: random.random_range(10.0..24.0_f64).exp2() as u64 }],
        1 => vec![FaultKind::ReadError],
        _ if role == Role::Station => vec![FaultKind::Kill],
        _ => list_downlink_peers(scenario, node).map(|peer| FaultKind::LinkDown { peer: Some(peer) }).collect(),
    };
    scenario.faults.extend(kinds.into_iter().map(|kind| Fault { start_s, end_s: None, node, kind }));
}

/// Returns the stations and satellites that `satellite` meets.
fn list_downlink_peers(scenario: &Scenario, satellite: NodeId) -> impl Iterator<Item = NodeId> {
    scenario.iter_nodes().filter(move |peer| {
        let is_met = scenario.contacts.iter().any(|row| row.has_node(satellite) && row.get_peer(satellite) == *peer);
        is_met && scenario.get_role(*peer) != Role::Robot
    })
}

pub fn has_permanent_fault(scenario: &Scenario, node: NodeId, is_selected: impl Fn(&Fault) -> bool) -> bool {
    scenario.faults.iter().any(|fault| fault.node == node && fault.end_s.is_none() && is_selected(fault))
}

/// Returns whether `node` ends the run stopped, or as a satellite that meets only robots.
pub fn is_unreachable(scenario: &Scenario, node: NodeId) -> bool {
    let is_cut =
        |peer| has_permanent_fault(scenario, node, |fault| fault.kind == FaultKind::LinkDown { peer: Some(peer) });
    has_permanent_fault(scenario, node, Fault::stops_node)
        || (scenario.get_role(node) == Role::Satellite
            && has_permanent_fault(scenario, node, |_| true)
            && list_downlink_peers(scenario, node).all(is_cut))
}

pub fn is_unwritable(scenario: &Scenario, node: NodeId) -> bool {
    has_permanent_fault(scenario, node, |fault| matches!(fault.kind, FaultKind::DiskFull { .. }))
}

pub fn is_unreadable(scenario: &Scenario, node: NodeId) -> bool {
    has_permanent_fault(scenario, node, |fault| fault.kind == FaultKind::ReadError)
}

/// Returns whether `node` ends the run unreachable, or unable to write or read.
pub fn is_disabled(scenario: &Scenario, node: NodeId) -> bool {
    is_unreachable(scenario, node) || is_unwritable(scenario, node) || is_unreadable(scenario, node)
}

/// Returns whether two stations of the first deployment remain without `removed` and the disabled nodes, and every other node still
/// has a route to each of them that passes through no robot.
pub fn can_spare_node(scenario: &Scenario, removed: NodeId) -> bool {
    let disabled: Vec<_> = scenario.iter_nodes().filter(|node| is_disabled(scenario, *node)).collect();
    let is_dead = |node: NodeId| node == removed || disabled.contains(&node);
    let is_relay = |node: NodeId| !is_dead(node) && scenario.get_role(node) != Role::Robot;
    let mut components = UnionFind::new(scenario.nodes.len());
    for contact in scenario.contacts.iter().filter(|contact| is_relay(contact.node_a) && is_relay(contact.node_b)) {
        components.union(contact.node_a.index(), contact.node_b.index());
    }
    let stations: Vec<_> = scenario.iter_role(Role::Station).filter(|station| !is_dead(*station)).collect();
    let is_connected = |node: NodeId| match scenario.get_role(node) {
        Role::Robot => scenario.contacts.iter().any(|row| row.has_node(node) && is_relay(row.get_peer(node))),
        Role::Satellite | Role::Station => components.equiv(node.index(), stations[0].index()),
    };
    stations.iter().filter(|station| scenario.find_enrolment_s(**station) == 0.0).count() >= 2
        && scenario.iter_nodes().filter(|node| !is_dead(*node)).all(is_connected)
}

//! What must hold once faults and captures have long ended. It is read from the disks, not from the nodes' claims.

use cairn_model::fleet::{NodeId, Role};
use roaring::{MultiOps, RoaringBitmap};

use super::Finding;
use super::permanent::is_disabled;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::simulator::{NodeSummary, Simulation};

/// Returns a finding for each node that has not converged. Nodes that a permanent fault disables are left out.
pub fn list_divergences(scenario: &Scenario, simulation: &Simulation) -> Vec<Finding> {
    let is_running = |node: NodeId| simulation.nodes[node.index()].status.is_some() && !is_disabled(scenario, node);
    let running: Vec<_> = scenario.iter_nodes().zip(&simulation.nodes).filter(|(node, _)| is_running(*node)).collect();
    let surviving = running.iter().map(|&(node, summary)| {
        // A robot's cached copy of another's observation is responsible for it only once it has been saved.
        let is_responsible = |index: &u32| {
            scenario.get_role(node) != Role::Robot
                || scenario.observations[*index as usize].robot == node
                || simulation.run.outcomes[*index as usize].saved.to_finite_seconds().is_some()
        };
        summary.intact.iter().filter(is_responsible).collect::<RoaringBitmap>()
    });
    let (surviving, mut divergences) = (surviving.union(), Vec::new());
    for (node, summary) in running {
        let name = scenario.get_name(node);
        let (rule, observations) = match scenario.get_role(node) {
            Role::Station => ("not at every station", &surviving - &summary.intact),
            _ => ("custody never released", summary.custody.clone()),
        };
        if let Some(first) = observations.min() {
            let example = format!("{name}: observation {first}, of {} in all", observations.len());
            divergences.push(Finding { rule, example });
        }
        let Some(status) = summary.status.as_ref().filter(|_| scenario.get_role(node) == Role::Station) else {
            continue;
        };
        // A station that is dead for good, and not revoked, may be the only holder of what a wiped one has lost.
        let is_revoked =
            |node| scenario.faults.iter().any(|fault| (fault.node, fault.kind) == (node, FaultKind::Revoke));
        let is_dead = |station: &NodeId| !is_running(*station) && !is_revoked(*station);
        // The status does not name a linked station, although that may be unable to read the only copy.
        let has_only_copy = |station: NodeId| {
            let NodeSummary { status, intact, .. } = &simulation.nodes[station.index()];
            let is_unreadable =
                |fault: &Fault| (fault.node, fault.kind, fault.end_s) == (station, FaultKind::ReadError, None);
            status.is_some() && scenario.faults.iter().any(is_unreadable) && !intact.is_subset(&surviving)
        };
        let is_waiting = !status.awaited_stations.is_empty() || scenario.iter_role(Role::Station).any(has_only_copy);
        let awaits_only_dead = is_waiting && status.awaited_stations.iter().all(is_dead);
        if status.is_catching_up && !awaits_only_dead {
            divergences.push(Finding { rule: "still catching up", example: name.to_owned() });
        }
        if status.item_count != summary.intact.len() {
            let example = format!("{name}: item_count {}, intact {}", status.item_count, summary.intact.len());
            divergences.push(Finding { rule: "status disagrees with the disk", example });
        }
    }
    divergences
}

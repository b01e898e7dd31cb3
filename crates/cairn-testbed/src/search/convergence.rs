//! What must hold once faults and captures have long ended. It is read from the disks, not from the nodes' claims.

use cairn_model::fleet::Role;
use roaring::{MultiOps, RoaringBitmap};

use crate::scenario::Scenario;
use crate::simulator::Simulation;

/// Returns a rule and an example for each node that has not converged. Nodes that are dead for good are left out.
pub fn list_divergences(scenario: &Scenario, simulation: &Simulation) -> Vec<(&'static str, String)> {
    let running: Vec<_> =
        scenario.iter_nodes().zip(&simulation.nodes).filter(|(_, summary)| summary.status.is_some()).collect();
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
            divergences.push((rule, format!("{name}: observation {first}, of {} in all", observations.len())));
        }
        if summary.status.as_ref().is_some_and(|status| status.is_catching_up) {
            divergences.push(("still catching up", name.to_owned()));
        }
    }
    divergences
}

//! What must hold once faults and captures have long ended. It is read from the disks, not from the nodes' claims.
//!
//! At least 18 cycles after the six of the faults, every surviving observation must be intact at every station, no
//! robot or satellite may hold any custody, and no station may miscount its payloads, or be catching up unless it
//! awaits one that is dead or cannot read, or an admission beside such a one.
//! A node that stays full must still pass on what it holds, and such a station
//! must say that it is catching up. A station whose reads fail must still receive everything. Dead nodes, and
//! satellites without a downlink, are left out.

use cairn_model::fleet::{NodeId, Role};
use roaring::{MultiOps, RoaringBitmap};

use super::Finding;
use super::permanent::{is_unreachable, is_unreadable, is_unwritable};
use crate::scenario::{FaultKind, Scenario};
use crate::simulator::{NodeSummary, Simulation};

/// Returns a finding for each node that has not converged. A node that cannot write for good is judged only as a sender
/// and by its status, and one that cannot read only as a receiver and by its status.
pub fn list_divergences(scenario: &Scenario, simulation: &Simulation) -> Vec<Finding> {
    let is_running = |node: NodeId| simulation.nodes[node.index()].status.is_some() && !is_unreachable(scenario, node);
    let can_send = |node: NodeId| is_running(node) && !is_unreadable(scenario, node);
    let is_saved = |index: u32| simulation.run.outcomes[index as usize].saved.to_finite_seconds().is_some();
    let running: Vec<_> = scenario.iter_nodes().zip(&simulation.nodes).filter(|(node, _)| is_running(*node)).collect();
    let surviving = running.iter().filter(|(node, _)| can_send(*node)).map(|&(node, summary)| {
        // A robot's cached copy of another's observation is responsible for it only once it has been saved.
        let is_responsible = |index: &u32| {
            scenario.get_role(node) != Role::Robot
                || scenario.observations[*index as usize].robot == node
                || is_saved(*index)
        };
        summary.intact.iter().filter(is_responsible).collect::<RoaringBitmap>()
    });
    let (surviving, mut divergences) = (surviving.union(), Vec::new());
    for (node, summary) in running {
        let name = scenario.get_name(node);
        let mut add_finding = |rule, observations: &RoaringBitmap| {
            let describe = |first| format!("{name}: observation {first}, of {} in all", observations.len());
            divergences.extend(observations.min().map(|first| Finding { rule, example: describe(first) }));
        };
        let Some(status) = summary.status.as_ref().filter(|_| scenario.get_role(node) == Role::Station) else {
            if can_send(node) {
                add_finding("custody never released", &summary.custody);
            }
            continue;
        };
        // Without reads, a station takes its corrupt payloads for intact.
        let corruptions = scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Corrupt { .. }));
        let hidden = corruptions.filter(|fault| fault.node == node && !can_send(node));
        let max_hidden_count: u64 = hidden.map(|fault| u64::from(fault.get_damaged_count())).sum();
        let hidden_count =
            status.item_count.checked_sub(summary.intact.len()).filter(|count| *count <= max_hidden_count);
        let (mut missing, is_full) = (&surviving - &summary.intact, is_unwritable(scenario, node));
        if missing.len() <= hidden_count.unwrap_or(0) {
            missing.clear();
        }
        if !is_full {
            add_finding("not at every station", &missing);
        } else if !status.is_catching_up {
            add_finding("full station is not catching up", &missing.iter().filter(|index| is_saved(*index)).collect());
        }
        // A station that is dead for good, and not revoked, may be the only holder of what a wiped one has lost.
        let is_dead =
            |station: &NodeId| !can_send(*station) && !scenario.is_revoked(*station, scenario.settings.duration_s);
        // The status does not name a linked station, although that may be unable to read the only copy.
        let has_only_copy = |station: NodeId| {
            let NodeSummary { status, intact, .. } = &simulation.nodes[station.index()];
            status.is_some() && is_unreadable(scenario, station) && !intact.is_subset(&surviving)
        };
        let is_waiting = !status.awaited_stations.is_empty() || scenario.iter_role(Role::Station).any(has_only_copy);
        // A later station may need a dead one for its admission, and compares state with none before that.
        let awaits_admission = |station: &NodeId| {
            scenario.find_enrolment_s(*station) > 0.0
                && simulation.nodes[station.index()].status.as_ref().is_some_and(|status| status.awaits_admission)
        };
        let may_lack_admission = |station: &NodeId| {
            scenario.iter_role(Role::Station).any(|it| is_dead(&it)) && [node, *station].iter().any(awaits_admission)
        };
        let awaits_only_dead =
            is_waiting && status.awaited_stations.iter().all(|it| is_dead(it) || may_lack_admission(it));
        if status.is_catching_up && !awaits_only_dead && !is_full {
            let awaited = Vec::from_iter(status.awaited_stations.iter().map(|station| scenario.get_name(*station)));
            let example = format!("{name}: awaits {awaited:?}, unrecovered_count {}", status.unrecovered_count);
            divergences.push(Finding { rule: "still catching up", example });
        }
        if hidden_count.is_none() {
            let example = format!("{name}: item_count {}, intact {}", status.item_count, summary.intact.len());
            divergences.push(Finding { rule: "status disagrees with the disk", example });
        }
    }
    divergences
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Fault;
    use crate::search::{Stressor, generate_trial};
    use crate::simulator::{SimulationOptions, simulate_scenario};

    #[test]
    fn later_station_excuses_catching_up_only_while_it_awaits_admission() {
        let mut scenarios = (0..).map(|seed| generate_trial(seed, &[Stressor::Claims]).scenario);
        let mut scenario = scenarios.find(|scenario| scenario.iter_role(Role::Station).count() == 4).unwrap();
        let [dead, running, _, later] = Vec::from_iter(scenario.iter_role(Role::Station)).try_into().unwrap();
        scenario.faults = vec![
            Fault { start_s: 0.0, end_s: Some(100.0), node: later, kind: FaultKind::Unenrolled },
            Fault { start_s: 5000.0, end_s: None, node: dead, kind: FaultKind::Kill },
        ];
        let mut simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
        for (waiting, awaited) in [(later, running), (running, later)] {
            for awaits_admission in [false, true] {
                for (station, summary) in scenario.iter_nodes().zip(&mut simulation.nodes) {
                    let Some(status) = &mut summary.status else { continue };
                    status.is_catching_up = station == waiting;
                    status.awaited_stations = vec![awaited];
                    status.awaits_admission = awaits_admission && station == later;
                }
                let is_reported =
                    list_divergences(&scenario, &simulation).iter().any(|it| it.rule == "still catching up");
                assert_eq!(is_reported, !awaits_admission, "{waiting:?} awaits {awaited:?}");
            }
        }
    }
}

//! Whether claims have resumed once the faults have long ended.
//!
//! They must resume at every running station and robot, unless more than `max_unheard_stations` stations may stay unheard.
//! One that stays dead, full or unreadable, and is not revoked, may. Beside such a one, so may a revoked station, and one
//! whose loss was not repaired in time. Claims must not resume if more than that many must stay unheard: the dead stations,
//! and those that were wiped or revoked after a death.

use cairn_model::fleet::{NodeId, Role};

use super::Finding;
use super::permanent::{has_permanent_fault, is_disabled};
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::simulator::Simulation;

pub const STALLED_STATION_RULE: &str = "claims have not resumed at a station";
pub const STALLED_ROBOT_RULE: &str = "claims have not resumed at a robot";
pub const UNFOUNDED_CLAIM_RULE: &str = "claim despite too many unheard stations";
/// A state can need two cycles for each of the three satellites between four stations, and a claim as long to a robot.
const MAX_STATION_AGE_CYCLES: f64 = 8.0;
const MAX_ROBOT_AGE_CYCLES: f64 = 12.0;

pub fn list_divergences(scenario: &Scenario, simulation: &Simulation) -> Vec<Finding> {
    let (settings, mut findings) = (&scenario.settings, Vec::new());
    let is_recent = |through_s: f64, max_cycles: f64| through_s >= settings.duration_s - max_cycles * settings.cycle_s;
    let is_working = |node: &NodeId| !is_disabled(scenario, *node);
    let has_right_clock = |node: &NodeId| !has_permanent_fault(scenario, *node, Fault::is_clock_skew);
    let must_resume = count_possibly_unheard(scenario, simulation) <= settings.max_unheard_stations
        && scenario.iter_role(Role::Station).filter(is_working).count() >= 2;
    let has_lead = scenario.faults.iter().any(|fault| fault.get_clock_offset_s() > 0.0);
    let must_stop = count_certainly_unheard(scenario) > settings.max_unheard_stations && !has_lead;
    for station in scenario.iter_role(Role::Station).filter(is_working).filter(has_right_clock) {
        let Some(status) = &simulation.nodes[station.index()].status else { continue };
        let through_s = status.complete_through.map_or(f64::NEG_INFINITY, |through| settings.to_seconds(through));
        let rule = match is_recent(through_s, MAX_STATION_AGE_CYCLES) {
            false if must_resume => STALLED_STATION_RULE,
            true if must_stop => UNFOUNDED_CLAIM_RULE,
            _ => continue,
        };
        let unheard = Vec::from_iter(status.unheard_stations.iter().map(|station| scenario.get_name(*station)));
        let example = format!("{}: through_s {through_s}, unheard {unheard:?}", scenario.get_name(station));
        findings.push(Finding { rule, example });
    }
    // A slow clock anywhere on a claim's path lowers its time.
    if must_resume && findings.is_empty() && scenario.iter_nodes().all(|node| has_right_clock(&node)) {
        for answer in &simulation.run.answers {
            let visit = &scenario.visits[answer.visit as usize];
            let through_s = answer.completeness.iter().map(|it| it.through_s).fold(f64::NEG_INFINITY, f64::max);
            if visit.entry_s >= Some(settings.duration_s - 1.0) && !is_recent(through_s, MAX_ROBOT_AGE_CYCLES) {
                let example =
                    format!("visit {} of {}: through_s {through_s}", answer.visit, scenario.get_name(visit.robot));
                findings.push(Finding { rule: STALLED_ROBOT_RULE, example });
            }
        }
    }
    findings
}

fn iter_faults(scenario: &Scenario, node: NodeId) -> impl Iterator<Item = &Fault> {
    scenario.faults.iter().filter(move |fault| fault.node == node)
}

fn count_possibly_unheard(scenario: &Scenario, simulation: &Simulation) -> usize {
    let is_revoked = |station| scenario.is_revoked(station, scenario.settings.duration_s);
    if scenario.iter_role(Role::Station).all(|station| is_revoked(station) || !is_disabled(scenario, station)) {
        return 0;
    }
    let has_unrepaired_loss = |station: NodeId| {
        let summary = &simulation.nodes[station.index()];
        let has_fault =
            |is_selected: fn(FaultKind) -> bool| iter_faults(scenario, station).any(|it| is_selected(it.kind));
        // The first disk of a later station has lost nothing. A rollback can come to light at any time.
        let had_new_disk = scenario.find_enrolment_s(station) == 0.0 || has_fault(|kind| kind == FaultKind::Wipe);
        summary.status.as_ref().is_some_and(|status| status.unheard_stations.contains(&station))
            && ((had_new_disk && !summary.has_repaired_disk)
                || has_fault(|kind| matches!(kind, FaultKind::Rollback { .. })))
    };
    scenario.iter_role(Role::Station).filter(|it| is_disabled(scenario, *it) || has_unrepaired_loss(*it)).count()
}

/// Counts only stations of the first deployment, because a later one may never have been admitted.
fn count_certainly_unheard(scenario: &Scenario) -> usize {
    let stations = scenario.iter_role(Role::Station).filter(|station| scenario.find_enrolment_s(*station) == 0.0);
    let stations = Vec::from_iter(stations);
    let find_death_s = |station: NodeId| {
        let stops = iter_faults(scenario, station).filter(|fault| fault.stops_node() && fault.end_s.is_none());
        stops
            .map(|fault| fault.start_s)
            .reduce(f64::min)
            .filter(|_| !scenario.is_revoked(station, scenario.settings.duration_s))
    };
    let death_s = stations.iter().filter_map(|station| find_death_s(*station)).fold(f64::INFINITY, f64::min);
    let is_unheard = |station: &&NodeId| {
        // A rollback can undo a wipe.
        let has_rollback =
            iter_faults(scenario, **station).any(|fault| matches!(fault.kind, FaultKind::Rollback { .. }));
        let follows_death = |fault: &Fault| match fault.kind {
            FaultKind::Wipe => fault.end_s >= Some(death_s) && !has_rollback && !is_disabled(scenario, fault.node),
            FaultKind::Revoke => fault.start_s >= death_s && fault.end_s.is_none(),
            _ => false,
        };
        find_death_s(**station).is_some() || iter_faults(scenario, **station).any(follows_death)
    };
    stations.iter().filter(is_unheard).count()
}

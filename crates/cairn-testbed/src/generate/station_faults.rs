//! Stations that die, lose their disk, lose their terrestrial links or restart.

use cairn_model::fleet::{NodeId, Role};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{GenerateOptions, Purpose, create_rng};
use crate::scenario::{Fault, FaultKind, Scenario};

const DISK_REPLACEMENT_S: f64 = 1200.0;
const RESTART_S: f64 = 60.0;
/// No restart begins this close to either end of the scenario.
const RESTART_MARGIN_S: f64 = 600.0;

/// Each station has at most one kind of fault.
pub fn generate_station_faults(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let mut rng = create_rng(options.seed, Purpose::StationFaults, [0, 0]);
    let duration_s = scenario.settings.duration_s;
    let compute_time_s = |eighth_count: f64| (duration_s * eighth_count / 8.0).round();
    let mut stations: Vec<NodeId> = scenario.iter_role(Role::Station).collect();
    stations.shuffle(&mut rng);
    let mut stations = stations.into_iter();
    let mut faults = Vec::new();
    for node in stations.by_ref().take(options.dead_stations.into()) {
        faults.push(Fault { start_s: compute_time_s(1.0), end_s: None, node, kind: FaultKind::Kill });
    }
    for node in stations.by_ref().take(options.wiped_stations.into()) {
        let start_s = compute_time_s(5.0);
        faults.push(Fault { start_s, end_s: Some(start_s + DISK_REPLACEMENT_S), node, kind: FaultKind::Wipe });
    }
    for node in stations.by_ref().take(options.cut_stations.into()) {
        let peers = scenario.contacts.iter().filter(|row| row.has_node(node)).map(|row| row.get_peer(node));
        for peer in peers.filter(|peer| scenario.get_role(*peer) == Role::Station) {
            let kind = FaultKind::LinkDown { peer: Some(peer) };
            faults.push(Fault { start_s: compute_time_s(2.0), end_s: Some(compute_time_s(6.0)), node, kind });
        }
    }
    let Some(period_s) = options.station_restart_hours.map(|hours| (hours * 3600.0).round()) else { return faults };
    for node in stations {
        let first_s = rng.random_range(RESTART_MARGIN_S..period_s).round();
        let starts_s = std::iter::successors(Some(first_s), |start_s| Some(start_s + period_s));
        for start_s in starts_s.take_while(|start_s| *start_s < duration_s - RESTART_MARGIN_S) {
            faults.push(Fault { start_s, end_s: Some(start_s + RESTART_S), node, kind: FaultKind::Kill });
        }
    }
    faults
}

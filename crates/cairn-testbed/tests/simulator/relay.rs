//! Replication to a station that no terrestrial link reaches.

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::check::{RESIDUAL_DEADLINE_RULE, check_run, check_run_within_capacity};
use cairn_testbed::run::Time;
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Observation, Scenario};
use cairn_testbed::simulator::{Defect, SimulationOptions, simulate_scenario};

use crate::fixture::*;

const POLAR_SATELLITE: NodeId = NodeId(5);
const ISLAND: NodeId = NodeId(6);

/// Adds a station that only the rover, which has no intent, connects to the others.
fn build_island_scenario() -> Scenario {
    let mut scenario = build_scenario(10, 100_000);
    (scenario.visits, scenario.areas) = Default::default();
    for (name, role) in [("polar", Role::Satellite), ("island", Role::Station)] {
        scenario.nodes.push(NodeRow { name: name.into(), role, storage_bytes: 1 << 40, download_bytes_per_day: None });
    }
    for pass in scenario.contacts.clone().into_iter().filter(|contact| contact.node_a == ROVER) {
        for (offset_s, node_a) in [(120.0, ROVER), (240.0, ISLAND)] {
            let (start_s, end_s) = (pass.start_s + offset_s, pass.end_s + offset_s);
            scenario.contacts.push(ContactRow { start_s, end_s, node_a, node_b: POLAR_SATELLITE, ..pass });
        }
    }
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    scenario
}

#[test]
fn robot_relays_to_a_station_that_no_satellite_route_reaches() {
    for outcome in simulate_valid(&build_island_scenario()).run.outcomes {
        assert_within(outcome.replicated.to_seconds(), 840.0..940.0);
    }
}

#[test]
fn robot_that_ignores_relay_needs_breaks_only_rule_b() {
    let options = SimulationOptions { defect: Some(Defect::IgnoreRelayNeeds), ..Default::default() };
    let verdicts = simulate_scenario(&build_island_scenario(), &options).unwrap().report.verdicts;
    assert_eq!(verdicts.count_violations(), [(RESIDUAL_DEADLINE_RULE, 10)].into());
}

#[test]
fn robot_relays_a_large_backlog_of_many_streams() {
    let mut scenario = build_island_scenario();
    // The rover's own captures reach both groups of stations only if it uploads them twice.
    let build_capture = |index: u32| Observation {
        time_s: f64::from(index) / 4.0,
        robot: ROVER,
        ..build_observation(index % 100, 2000)
    };
    scenario.observations = (0..2000).map(build_capture).collect();
    for start_s in (0..400).map(|index| f64::from(index) + 0.1) {
        scenario = add_fault(scenario, ROVER, start_s..start_s + 0.01, FaultKind::Kill);
    }
    assert!(simulate_valid(&scenario).run.outcomes.iter().all(|outcome| outcome.replicated < Time::NEVER));
}

#[test]
fn late_arrival_is_excused_only_if_the_robot_cannot_hold_one_observation() {
    let mut scenario = build_island_scenario();
    let mut disconnected = build_island_scenario();
    disconnected.contacts.iter_mut().filter(|contact| contact.has_node(ROVER)).for_each(|contact| contact.loss = 1.0);
    let run = simulate_valid(&disconnected).run;
    assert_eq!(run.outcomes[0].replicated, Time::NEVER);
    for (storage_bytes, is_excused) in [(200_000, false), (100_000, true)] {
        scenario.nodes[ROVER.index()].storage_bytes = storage_bytes;
        let verdicts = [check_run(&scenario, &run), check_run_within_capacity(&scenario, &run)];
        let is_late = verdicts.map(|verdicts| verdicts.count_violations().contains_key(RESIDUAL_DEADLINE_RULE));
        assert_eq!(is_late, [!is_excused; 2]);
    }
}

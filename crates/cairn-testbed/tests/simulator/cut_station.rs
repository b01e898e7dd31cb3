//! A third station that loses its terrestrial links. Each test first asserts a control without its trigger, and is
//! expected to fail after that. The README's "Known issues" describes both.

use std::collections::BTreeMap;

use cairn_model::fleet::NodeId;
use cairn_testbed::check::RESIDUAL_DEADLINE_RULE;
use cairn_testbed::scenario::{FaultKind, NodeRow, Observation, Scenario};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};

use crate::fixture::*;

const EAST: NodeId = NodeId(5);

/// The scout uploads 30 MB to `NORTH` at 100 s. That has `south_bps` to `SOUTH`, and `east_bps` to `EAST`, which loses
/// both of its links at 390 s.
fn build_cut_scenario(south_bps: u64, east_bps: u64) -> Scenario {
    let mut scenario = build_scenario(30, 1_000_000);
    scenario.settings.is_overloaded = true;
    scenario.nodes.push(NodeRow { name: "east".into(), ..scenario.nodes[SOUTH.index()].clone() });
    let links = [(NORTH, SOUTH, south_bps), (NORTH, EAST, east_bps), (SOUTH, EAST, south_bps)];
    scenario.contacts = links.map(|(from, to, rate_bps)| build_contact(0.0..8000.0, from, to, rate_bps)).into();
    scenario.contacts.push(build_contact(100.0..150.0, SCOUT, NORTH, 20_000_000));
    for peer in [NORTH, SOUTH] {
        scenario = add_fault(scenario, EAST, 390.0..7500.0, FaultKind::LinkDown { peer: Some(peer) });
    }
    scenario
}

fn count_violations(scenario: &Scenario) -> BTreeMap<&'static str, u64> {
    let report = simulate_scenario(scenario, &SimulationOptions::default()).unwrap().report;
    report.verdicts.count_violations()
}

/// `NORTH` gets `backlog_count` observations after the cut. Their only route is a thin uplink at 700 s, when `NORTH` has not
/// heard whether `EAST` still runs.
fn build_backlog_scenario(backlog_count: usize) -> Scenario {
    let mut scenario = build_cut_scenario(50_000_000, 50_000_000);
    scenario.observations.extend(vec![Observation { time_s: 395.0, ..build_observation(0, 200_000) }; backlog_count]);
    scenario.contacts.extend([
        build_contact(400.0..480.0, SCOUT, NORTH, 40_000_000),
        build_contact(700.0..800.0, NORTH, SATELLITE, 1_000_000),
        build_contact(2500.0..2600.0, EAST, SATELLITE, 20_000_000),
    ]);
    scenario
}

#[test]
#[should_panic(expected = "observations are late at the cut station although a route had room")]
fn part_of_a_large_backlog_takes_the_first_route_to_a_cut_station() {
    assert_eq!(count_violations(&build_backlog_scenario(30)), [].into());
    let is_late = count_violations(&build_backlog_scenario(1500)).contains_key(RESIDUAL_DEADLINE_RULE);
    assert!(!is_late, "observations are late at the cut station although a route had room");
}

/// `NORTH` does not report a link as lagging that has four fifths of its highest rate, so `SOUTH` leaves all to that link.
#[test]
#[should_panic(expected = "the unused link has idled before its cut")]
fn unused_link_sends_what_a_nearly_as_fast_one_has_queued_for_over_20_seconds() {
    assert_eq!(count_violations(&build_cut_scenario(1_000_000, 500_000)), [].into());
    let violations = count_violations(&build_cut_scenario(1_000_000, 800_000));
    assert!(!violations.contains_key("first payload after 20 s"), "the unused link has idled before its cut");
}

//! Replication to a station that no fast terrestrial link reaches, and saving for a robot that no satellite reaches.

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::check::{RESIDUAL_DEADLINE_RULE, check_run, check_run_within_capacity};
use cairn_testbed::run::Time;
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Notice, Observation, Scenario, Visit};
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

/// The scout has no satellite pass, and meets the rover at those times instead.
fn build_stranded_scenario() -> Scenario {
    let mut scenario = build_scenario(20, 500_000);
    (scenario.visits, scenario.areas) = Default::default();
    scenario.observations[..10].iter_mut().for_each(|observation| observation.importance = 0.1);
    for contact in scenario.contacts.iter_mut().filter(|contact| contact.node_a == SCOUT) {
        *contact = ContactRow { node_b: ROVER, is_half_duplex: true, is_published: false, ..*contact };
    }
    scenario
}

#[test]
fn peer_saves_the_observations_of_a_stranded_robot_best_first_and_returns_the_receipts() {
    let outcomes = simulate_valid(&build_stranded_scenario()).run.outcomes;
    assert!(outcomes.iter().all(|outcome| outcome.saved < outcome.released && outcome.released < Time::NEVER));
    let [low, high] = [&outcomes[..10], &outcomes[10..]].map(|part| part.iter().map(|outcome| outcome.saved).max());
    assert!(high < low, "{high:?} is not before {low:?}");
}

#[test]
fn carrier_uploads_after_each_restart_and_in_ranges_what_exceeds_a_pass() {
    let mut restarting = build_stranded_scenario();
    for start_s in (0..8).map(|cycle| f64::from(cycle) * 1000.0 + 400.0) {
        restarting = add_fault(restarting, ROVER, start_s..start_s + 1.0, FaultKind::Kill);
    }
    let mut large = build_stranded_scenario();
    large.observations = vec![build_observation(0, 5_000_000)];
    large.contacts.iter_mut().filter(|contact| contact.node_a == ROVER).for_each(|pass| pass.rate_ab_bps = 300_000);
    for scenario in [restarting, large] {
        assert!(simulate_valid(&scenario).run.outcomes.iter().all(|outcome| outcome.released < Time::NEVER));
    }
}

#[test]
fn stranded_robot_hands_over_again_within_four_cycles_what_its_carrier_has_lost() {
    let mut scenario = add_fault(build_stranded_scenario(), ROVER, 1400.0..1401.0, FaultKind::Wipe);
    scenario.settings.cycle_s = 1000.0;
    let outcomes = simulate_valid(&scenario).run.outcomes;
    let saved = outcomes.iter().map(|outcome| outcome.saved).max().unwrap();
    assert!(Time(4_000_000) < saved && saved < Time(6_500_000), "{saved:?}");
}

#[test]
fn carrier_that_is_short_of_space_refuses_none_of_its_own_captures() {
    let mut scenario = build_stranded_scenario();
    scenario.nodes[ROVER.index()].storage_bytes = 13_000_000;
    let build_capture = |index: u32| Observation {
        time_s: 2400.0 + f64::from(index),
        robot: ROVER,
        ..build_observation(index, 1_000_000)
    };
    scenario.observations.extend((20..30).map(build_capture));
    assert!(simulate_valid(&scenario).run.outcomes[20..].iter().all(|outcome| outcome.saved < Time(3_500_000)));
}

const SECOND_CARRIER: NodeId = NodeId(5);

/// The scout's only contacts are with the rover and a second carrier, both from 1,700 s to `end_s`.
fn build_two_carrier_scenario(end_s: f64) -> Scenario {
    let mut scenario = build_stranded_scenario();
    scenario.nodes.push(NodeRow { name: "carrier".into(), ..scenario.nodes[ROVER.index()].clone() });
    let encounter = ContactRow { start_s: 1700.0, end_s, ..scenario.contacts[UPLOAD] };
    scenario.contacts.retain(|contact| contact.node_a != SCOUT);
    for pass in scenario.contacts.clone().into_iter().filter(|contact| contact.node_a == ROVER) {
        scenario.contacts.push(ContactRow { node_a: SECOND_CARRIER, ..pass });
    }
    scenario.contacts.extend([encounter, ContactRow { node_b: SECOND_CARRIER, ..encounter }]);
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    scenario
}

fn count_saved(scenario: &Scenario) -> usize {
    simulate_valid(scenario).run.outcomes.iter().filter(|outcome| outcome.saved < Time::NEVER).count()
}

#[test]
fn simultaneous_carriers_get_different_observations() {
    // Each encounter carries at most 14 of the 20 observations.
    assert_eq!(count_saved(&build_two_carrier_scenario(1760.0)), 20);
}

#[test]
fn carrier_that_leaves_or_stalls_delays_its_part_by_at_most_ten_minutes() {
    let leaving =
        add_fault(build_two_carrier_scenario(1830.0), ROVER, 1720.0..1830.0, FaultKind::LinkDown { peer: None });
    let mut stalling = build_two_carrier_scenario(2400.0);
    stalling.nodes[ROVER.index()].storage_bytes = 400_000;
    assert_eq!([leaving, stalling].each_ref().map(count_saved), [20; 2]);
}

#[test]
fn capture_during_an_encounter_is_handed_over_in_it() {
    let mut scenario = build_two_carrier_scenario(1900.0);
    scenario.observations[19].time_s = 1850.0;
    assert_eq!(count_saved(&scenario), 20);
}

#[test]
fn stranded_robot_omits_minor_downloads_only_while_they_would_delay_its_backlog() {
    let count_downloads = |backlog_count: u32, importance: f32, is_rover_stranded: bool| {
        let mut scenario = build_scenario(0, 0);
        let build_download = |index| Observation { robot: ROVER, importance, ..build_observation(index, 500_000) };
        let backlog = (0..backlog_count)
            .map(|index| Observation { time_s: 30.0, ..build_observation(30 + index % 70, 5_000_000) });
        scenario.observations = (0..30).map(build_download).chain(backlog).collect();
        let notice = Some(Notice { declared_s: 1500.0, expected_s: 2150.0, probability: None });
        scenario.visits = vec![Visit { robot: SCOUT, area: 0, notice, entry_s: Some(2150.0) }];
        let pass = scenario.contacts[UPLOAD];
        scenario.contacts.retain(|contact| contact.node_a != SCOUT && !(is_rover_stranded && contact.node_a == ROVER));
        let encounter = ContactRow { node_b: ROVER, is_half_duplex: true, is_published: false, ..pass };
        scenario.contacts.push(ContactRow { start_s: 1700.0, end_s: 2100.0, ..encounter });
        scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        simulate_valid(&scenario).run.answers[0].observations.iter().filter(|index| **index < 30).count()
    };
    // What the rover offers before it has the price still arrives.
    assert_within(count_downloads(120, 0.03, false) as f64, 0.0..10.0);
    assert_eq!(count_downloads(120, 1.0, false), 30);
    assert_eq!(count_downloads(0, 0.003, false), 30);
    assert_eq!(count_downloads(120, 0.003, true), 30);
}

#[test]
fn overloaded_terrestrial_link_sends_what_an_outage_held_back_before_newer_observations() {
    let mut scenario = build_scenario(0, 0);
    scenario.settings.is_overloaded = true;
    scenario.settings.cycle_s = 500.0;
    scenario.nodes.push(NodeRow { name: "remote".into(), ..scenario.nodes[NORTH.index()].clone() });
    let (backbone, remote) = (scenario.contacts[BACKBONE], NodeId(5));
    let slow_link = ContactRow { node_b: remote, rate_ab_bps: 200_000, rate_ba_bps: 200_000, ..backbone };
    scenario.contacts = vec![backbone, ContactRow { node_a: SCOUT, node_b: NORTH, ..backbone }, slow_link];
    let build_capture =
        |index: u32| Observation { time_s: f64::from(index * 20), ..build_observation(index % 100, 1_000_000) };
    scenario.observations = (0..390).map(build_capture).collect();
    for (node, kind) in [(remote, FaultKind::LinkDown { peer: None }), (NORTH, FaultKind::Kill)] {
        let outcomes = simulate_valid(&add_fault(scenario.clone(), node, 1500.0..3000.0, kind)).run.outcomes;
        assert!(outcomes[..75].iter().all(|outcome| outcome.saved == Time::NEVER || outcome.replicated < Time::NEVER));
    }
}

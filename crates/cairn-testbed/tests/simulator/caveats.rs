//! The limits that `docs/guarantees.md` states, each tested on both of its sides.

use cairn_core::status::Status;
use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::run::Time;
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Scenario};
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};

use crate::fixture::*;

const EAST: NodeId = NodeId(5);
const FOREVER_S: f64 = f64::INFINITY;
const YEAR_S: f64 = 365.0 * 86_400.0;

fn add_third_station(mut scenario: Scenario) -> Scenario {
    scenario.nodes.push(NodeRow {
        name: "east".into(),
        role: Role::Station,
        storage_bytes: 1 << 40,
        download_bytes_per_day: None,
    });
    for node_a in [NORTH, SOUTH] {
        scenario.contacts.insert(1, ContactRow { node_a, node_b: EAST, ..scenario.contacts[BACKBONE] });
    }
    scenario
}

fn get_status(simulation: &Simulation, node: NodeId) -> &Status {
    simulation.nodes[node.index()].status.as_ref().unwrap()
}

fn count_saved(simulation: &Simulation) -> usize {
    simulation.run.outcomes.iter().filter(|outcome| outcome.saved < Time::NEVER).count()
}

#[test]
fn destroyed_origin_loses_only_what_no_other_node_had_whole() {
    for (wiped_s, expected_count) in [(190.0, 0), (310.0, 5)] {
        let scenario = add_fault(build_scenario(5, 100_000), SCOUT, wiped_s..FOREVER_S, FaultKind::Wipe);
        assert_eq!(count_saved(&simulate_valid(&scenario)), expected_count, "wiped_s {wiped_s}");
    }
}

#[test]
fn station_keeps_the_ranges_of_an_origin_destroyed_in_mid_upload() {
    // One pass carries about 12 MB.
    let simulation =
        simulate_valid(&add_fault(build_scenario(1, 30_000_000), SCOUT, 310.0..FOREVER_S, FaultKind::Wipe));
    let north = &simulation.nodes[NORTH.index()];
    assert!(north.intact.is_empty() && north.custody.contains(0), "{north:?}");
}

#[test]
fn nothing_is_saved_or_released_until_a_second_station_is_reachable() {
    let scenario = add_fault(build_scenario(5, 100_000), SOUTH, 0.0..5000.0, FaultKind::LinkDown { peer: None });
    for outcome in simulate_valid(&scenario).run.outcomes {
        assert_within(outcome.saved.to_seconds(), 5000.0..5030.0);
        assert_within(outcome.released.to_seconds(), 6200.0..6220.0);
    }
}

#[test]
fn origin_takes_custody_again_when_it_hears_that_a_receipt_was_void() {
    // The receipts reach the scout at 1,200 s. The southern station cannot be repaired, because its new disk is full.
    let scenario = add_fault(build_scenario(5, 100_000), SOUTH, 550.0..2000.0, FaultKind::Wipe);
    let scenario = add_fault(scenario, SOUTH, 1990.0..FOREVER_S, FaultKind::DiskFull { free_bytes: 0 });
    let simulation = simulate_valid(&scenario);
    assert!(simulation.run.outcomes.iter().all(|outcome| outcome.released.to_seconds() < 1300.0));
    assert!(simulation.nodes[SOUTH.index()].intact.is_empty());
    assert_eq!(simulation.nodes[SCOUT.index()].custody.len(), 5);
}

#[test]
fn only_the_revocation_of_a_destroyed_holder_ends_catching_up() {
    for (fault, is_catching_up) in [(FaultKind::Kill, true), (FaultKind::Revoke, false)] {
        // The eastern station is full while the others save. It hears their receipts, and outlives every copy.
        let mut scenario = add_third_station(build_scenario(5, 100_000));
        scenario = add_fault(scenario, EAST, 0.0..2500.0, FaultKind::DiskFull { free_bytes: 0 });
        scenario = add_fault(scenario, NORTH, 2000.0..FOREVER_S, fault);
        scenario = add_fault(scenario, SOUTH, 2000.0..2010.0, FaultKind::Wipe);
        let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
        for station in [SOUTH, EAST] {
            let status = get_status(&simulation, station);
            assert_eq!((status.is_catching_up, status.missing_count), (is_catching_up, 5), "{station:?} {status:?}");
        }
    }
}

#[test]
fn last_station_catches_up_once_the_only_other_is_revoked() {
    let scenario = add_fault(build_scenario(5, 100_000), NORTH, 2000.0..FOREVER_S, FaultKind::Revoke);
    let mut scenario = add_fault(scenario, SOUTH, 2000.0..2010.0, FaultKind::Wipe);
    let later_passes =
        scenario.contacts.iter_mut().filter(|contact| contact.node_a == NORTH && contact.start_s > 2000.0);
    later_passes.for_each(|contact| contact.node_a = SOUTH);
    let simulation = simulate_valid(&scenario);
    let status = get_status(&simulation, SOUTH);
    assert_eq!((status.item_count, status.is_catching_up), (5, false), "{status:?}");
}

#[test]
fn station_that_was_full_catches_up_once_it_has_space() {
    let scenario = add_third_station(build_scenario(5, 100_000));
    let simulation = simulate_valid(&add_fault(scenario, EAST, 0.0..3000.0, FaultKind::DiskFull { free_bytes: 0 }));
    let status = get_status(&simulation, EAST);
    assert_eq!((status.item_count, status.is_catching_up, status.missing_count), (5, false, 0));
}

#[test]
fn majority_of_equally_wrong_clocks_deletes_nothing_and_empties_no_answer() {
    for offset_s in [-YEAR_S, YEAR_S] {
        let mut scenario = build_scenario(5, 100_000);
        for node in [SATELLITE, NORTH, SOUTH] {
            scenario = add_fault(scenario, node, 0.0..3000.0, FaultKind::ClockSkew { offset_s });
        }
        scenario.visits[0].entry_s = Some(7000.0);
        scenario.visits[0].notice.as_mut().unwrap().expected_s = 7000.0;
        let simulation = simulate_valid(&scenario);
        assert_eq!(count_saved(&simulation), 5, "offset_s {offset_s}");
        assert_eq!(simulation.run.answers[0].observations.len(), 5, "offset_s {offset_s}");
    }
}

#[test]
fn streams_stay_in_memory_only_while_a_station_that_lacks_them_is_not_revoked() {
    let [down_count, revoked_count] = [FaultKind::Kill, FaultKind::Revoke].map(|fault| {
        let mut scenario = add_fault(add_third_station(build_scenario(50, 2000)), EAST, 0.0..FOREVER_S, fault);
        for start_s in (0..50).map(|index| f64::from(index) + 0.5) {
            scenario = add_fault(scenario, SCOUT, start_s..start_s + 0.1, FaultKind::Kill);
        }
        get_status(&simulate_valid(&scenario), NORTH).live_stream_count
    });
    assert!(down_count >= 50 && revoked_count <= 2, "down_count {down_count}, revoked_count {revoked_count}");
}

#[test]
fn budget_of_one_byte_delays_no_saving_and_no_release() {
    let mut scenario = build_scenario(5, 100_000);
    let expected = simulate_valid(&scenario).run.outcomes;
    for robot in [SCOUT, ROVER] {
        scenario.nodes[robot.index()].download_bytes_per_day = Some(1);
    }
    let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
    assert!(simulation.nodes[ROVER.index()].intact.is_empty());
    for (actual, expected) in simulation.run.outcomes.iter().zip(expected) {
        assert!(actual.released.to_seconds() < expected.released.to_seconds() + 1.0, "{actual:?}");
    }
}

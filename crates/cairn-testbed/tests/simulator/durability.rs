//! Stations that lose data, robots that restart often, and wrong clocks.

use cairn_core::status::Status;
use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::run::{PutStatus, Time};
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Observation, Scenario};
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};

use crate::fixture::*;

/// The period of the fixture's schedule.
const PERIOD_S: f64 = 1000.0;
const YEAR_S: f64 = 365.0 * 86_400.0;
/// A third station.
const EAST: NodeId = NodeId(5);
const PAGE_STREAM_COUNT: u32 = 16;

/// Returns the fixture's chain of contacts over `period_count` periods, with captures by the scout at `times_s`.
fn build_long_scenario(period_count: u32, times_s: impl IntoIterator<Item = f64>, size_bytes: u32) -> Scenario {
    let mut scenario = build_scenario(0, size_bytes);
    scenario.settings.duration_s = f64::from(period_count) * PERIOD_S;
    let first_period = scenario.contacts.split_off(1)[..3].to_vec();
    scenario.contacts[BACKBONE].end_s = scenario.settings.duration_s;
    for offset_s in (0..period_count).map(|period| f64::from(period) * PERIOD_S) {
        scenario.contacts.extend(first_period.iter().map(|contact| shift_contact(contact, offset_s)));
    }
    let build_capture =
        |(index, time_s): (u32, f64)| Observation { time_s, ..build_observation(index % 100, size_bytes) };
    scenario.observations = (0..).zip(times_s).map(build_capture).collect();
    scenario
}

fn shift_contact(contact: &ContactRow, offset_s: f64) -> ContactRow {
    ContactRow { start_s: contact.start_s + offset_s, end_s: contact.end_s + offset_s, ..*contact }
}

/// Replaces the terrestrial link by a pass of the satellite over the southern station in each period.
fn remove_backbone(mut scenario: Scenario) -> Scenario {
    scenario.contacts.remove(BACKBONE);
    let northern = scenario.contacts.iter().filter(|contact| contact.node_a == NORTH);
    let southern: Vec<_> =
        northern.map(|contact| ContactRow { node_a: SOUTH, ..shift_contact(contact, 400.0) }).collect();
    scenario.contacts.extend(southern);
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    scenario
}

/// Returns a scenario in which the scout restarts before each of its `capture_count` captures, 40 times a period.
fn build_restarting_scenario(period_count: u32, capture_count: u32) -> Scenario {
    let times_s = (0..capture_count).map(|index| f64::from(index) * 25.0 + 10.0);
    let restarts = times_s.clone().filter(|time_s| !(200.0..310.0).contains(&(time_s % PERIOD_S)));
    let scenario = build_long_scenario(period_count, times_s, 2000);
    restarts.fold(scenario, |scenario, time_s| add_fault(scenario, SCOUT, time_s - 2.0..time_s - 1.0, FaultKind::Kill))
}

/// As [`simulate_valid`], with restorations in pages of `page_stream_count`.
fn simulate_with_pages(scenario: &Scenario, page_stream_count: u32) -> Simulation {
    let mut options = SimulationOptions { is_traced: true, ..Default::default() };
    options.tuning.restoration_page_stream_count = page_stream_count;
    let simulation = simulate_scenario(scenario, &options).unwrap();
    assert!(simulation.report.is_valid(), "{}", simulation.report);
    simulation
}

fn get_status(simulation: &Simulation, node: NodeId) -> &Status {
    simulation.nodes[node.index()].status.as_ref().unwrap()
}

fn count_control_bytes(simulation: &Simulation, sender: NodeId, receiver: Role) -> u64 {
    simulation.nodes[sender.index()].traffic[receiver as usize].control_bytes
}

#[track_caller]
fn assert_archive_is_whole(simulation: &Simulation, station: NodeId) {
    let status = get_status(simulation, station);
    let expected_count = simulation.run.outcomes.len() as u64;
    assert_eq!(simulation.nodes[station.index()].intact.len(), expected_count);
    assert_eq!((status.item_count, status.is_catching_up, status.missing_count), (expected_count, false, 0));
}

#[test]
fn state_and_control_traffic_do_not_grow_with_restarts() {
    let measure_periods = |period_count: u32| {
        let mut scenario = build_restarting_scenario(period_count, 40 * period_count);
        // The caches hold the last few periods, as those of a real fleet hold the last days.
        for node in [SCOUT, ROVER, SATELLITE] {
            scenario.nodes[node.index()].storage_bytes = 2_500_000;
        }
        let restart_s = f64::from(period_count - 3) * PERIOD_S;
        let simulation = simulate_valid(&add_fault(scenario, SOUTH, restart_s..restart_s + 5.0, FaultKind::Kill));
        let senders = [(SCOUT, Role::Satellite), (NORTH, Role::Satellite), (NORTH, Role::Station)];
        let bytes = senders.map(|(sender, receiver)| count_control_bytes(&simulation, sender, receiver));
        (get_status(&simulation, NORTH).live_stream_count, bytes.map(|bytes| bytes / u64::from(period_count)))
    };
    let (young_stream_count, young_bytes) = measure_periods(12);
    let (old_stream_count, old_bytes) = measure_periods(48);
    assert!(
        2 * old_stream_count <= 3 * young_stream_count,
        "live streams: {young_stream_count}, then {old_stream_count}"
    );
    for (young, old) in young_bytes.into_iter().zip(old_bytes) {
        assert!(2 * old <= 3 * young, "control bytes per period: {young_bytes:?}, then {old_bytes:?}");
    }
}

#[test]
fn station_recovers_retired_streams_after_any_loss() {
    let losses = [FaultKind::Wipe, FaultKind::Rollback { age_s: 17_500.0 }, FaultKind::Corrupt { payload_count: 30 }];
    for has_backbone in [true, false] {
        let mut scenario = build_restarting_scenario(45, 200);
        // No cache is left to recover from.
        for node in [SCOUT, ROVER, SATELLITE] {
            scenario = add_fault(scenario, node, 19_000.0..19_001.0, FaultKind::Wipe);
        }
        let scenario = if has_backbone { scenario } else { remove_backbone(scenario) };
        assert_eq!(get_status(&simulate_valid(&scenario), NORTH).live_stream_count, 0);
        for loss in losses {
            let simulation = simulate_valid(&add_fault(scenario.clone(), SOUTH, 20_000.0..20_010.0, loss));
            for station in [NORTH, SOUTH] {
                assert_archive_is_whole(&simulation, station);
                assert_eq!(get_status(&simulation, station).live_stream_count, 0, "{loss:?}, backbone {has_backbone}");
            }
        }
    }
}

#[test]
fn station_that_is_rolled_back_past_a_repair_catches_up_within_three_cycles() {
    for has_backbone in [true, false] {
        let mut scenario = build_restarting_scenario(23, 200);
        // No cache is left whose node would request the receipts.
        for node in [SCOUT, ROVER, SATELLITE] {
            scenario = add_fault(scenario, node, 19_000.0..19_001.0, FaultKind::Wipe);
        }
        // The restored disk has retired some streams before the other station did, under an incarnation that the corruption revokes.
        scenario = add_fault(scenario, SOUTH, 3900.0..3950.0, FaultKind::ClockSkew { offset_s: 3600.0 });
        scenario = add_fault(scenario, SOUTH, 12_000.0..12_000.0, FaultKind::Corrupt { payload_count: 3 });
        scenario = add_fault(scenario, SOUTH, 20_000.0..20_010.0, FaultKind::Rollback { age_s: 16_000.0 });
        let scenario = if has_backbone { scenario } else { remove_backbone(scenario) };
        assert_archive_is_whole(&simulate_valid(&scenario), SOUTH);
        for page_stream_count in [4, 16] {
            assert_archive_is_whole(&simulate_with_pages(&scenario, page_stream_count), SOUTH);
        }
    }
}

#[test]
fn streams_retire_while_a_station_is_down_and_reach_it_when_it_returns() {
    let simulate_outage = |period_count: u32, outage_end_s: f64| {
        let mut scenario = build_restarting_scenario(period_count, 400);
        scenario.nodes.push(NodeRow { name: "east".into(), ..scenario.nodes[SOUTH.index()].clone() });
        scenario.contacts.insert(1, ContactRow { node_b: EAST, ..scenario.contacts[BACKBONE] });
        // No cache is left to recover from.
        for node in [SCOUT, ROVER, SATELLITE] {
            scenario = add_fault(scenario, node, 15_000.0..15_001.0, FaultKind::Wipe);
        }
        scenario = add_fault(scenario, NORTH, 29_000.0..29_010.0, FaultKind::Kill);
        simulate_with_pages(&add_fault(scenario, EAST, 2000.0..outage_end_s, FaultKind::Kill), PAGE_STREAM_COUNT)
    };
    let simulation = simulate_outage(28, f64::INFINITY);
    for station in [NORTH, SOUTH] {
        let live_stream_count = get_status(&simulation, station).live_stream_count;
        assert!(live_stream_count <= 3 * u64::from(PAGE_STREAM_COUNT), "live_stream_count {live_stream_count}");
    }
    let simulation = simulate_outage(33, 30_000.0);
    [NORTH, SOUTH, EAST].into_iter().for_each(|station| assert_archive_is_whole(&simulation, station));
}

/// Returns 400 streams and the station [`EAST`], whose only link is a pass of `rate_bps` in each period.
fn build_remote_scenario(period_count: u32, size_bytes: u32, rate_bps: u64) -> Scenario {
    let mut scenario = build_restarting_scenario(period_count, 400);
    scenario.observations.iter_mut().for_each(|observation| observation.size_bytes = size_bytes);
    scenario.nodes.push(NodeRow { name: "east".into(), ..scenario.nodes[SOUTH.index()].clone() });
    let northern = scenario.contacts.iter().filter(|contact| (contact.node_a, contact.node_b) == (NORTH, SATELLITE));
    let eastern: Vec<_> = northern
        .map(|contact| ContactRow { node_a: EAST, rate_ba_bps: rate_bps, ..shift_contact(contact, 400.0) })
        .collect();
    scenario.contacts.extend(eastern);
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    // No cache is left to recover from.
    for node in [SCOUT, ROVER, SATELLITE] {
        scenario = add_fault(scenario, node, 25_000.0..25_001.0, FaultKind::Wipe);
    }
    scenario
}

#[test]
fn retired_streams_reach_a_station_without_a_terrestrial_link_within_two_cycles() {
    let add_outage = |scenario| add_fault(scenario, EAST, 2000.0..30_000.0, FaultKind::Kill);
    let simulation = simulate_with_pages(&add_outage(build_remote_scenario(29, 2000, 20_000_000)), PAGE_STREAM_COUNT);
    assert!(get_status(&simulation, NORTH).live_stream_count <= 3 * u64::from(PAGE_STREAM_COUNT));
    // The backlog fits in one pass, or takes 30. Rule B then requires the oldest observations to arrive first.
    for (period_count, size_bytes, rate_bps, is_overloaded) in
        [(38, 2000, 20_000_000, false), (68, 100_000, 100_000, true)]
    {
        let mut scenario = add_outage(build_remote_scenario(period_count, size_bytes, rate_bps));
        scenario.settings.is_overloaded = is_overloaded;
        assert_archive_is_whole(&simulate_with_pages(&scenario, PAGE_STREAM_COUNT), EAST);
    }
}

#[test]
fn restoration_of_a_wiped_station_revives_only_what_satellites_carry_in_a_round_trip() {
    let simulate_wipe = |period_count| {
        let scenario = build_remote_scenario(period_count, 100_000, 20_000_000);
        let mut scenario = add_fault(scenario, EAST, 30_000.0..30_010.0, FaultKind::Wipe);
        scenario.settings.is_overloaded = true;
        let later_passes = scenario.contacts.iter_mut().filter(|it| it.node_a == EAST && it.start_s > 19_000.0);
        later_passes.for_each(|contact| contact.rate_ba_bps = 100_000);
        simulate_with_pages(&scenario, PAGE_STREAM_COUNT)
    };
    // A pass carries 12 streams, and the window of eight cycles has 12 passes.
    let live_stream_count = get_status(&simulate_wipe(33), NORTH).live_stream_count;
    assert_within(live_stream_count as f64, 100.0..f64::from(12 * 12 + 3 * PAGE_STREAM_COUNT));
    assert_archive_is_whole(&simulate_wipe(70), EAST);
}

#[test]
fn retired_streams_are_not_sent_to_a_station_again() {
    let scenario = build_restarting_scenario(30, 200);
    let simulation = simulate_valid(&add_fault(scenario, NORTH, 20_000.0..20_010.0, FaultKind::Kill));
    let late_arrivals = simulation.run.transfers.iter().flatten().filter(|arrival| arrival.start_s > 10_000.0);
    assert_eq!(late_arrivals.count(), 0);
    assert_archive_is_whole(&simulation, NORTH);
}

#[test]
fn robot_gets_new_receipts_for_retired_streams_after_a_revocation() {
    let scenario = build_restarting_scenario(40, 200);
    let usual_release_count = get_status(&simulate_valid(&scenario), SCOUT).counters.released_count;
    // More losses than the incarnations record can name, in most but not all of the streams.
    let corruption = FaultKind::Corrupt { payload_count: 120 };
    let simulation = simulate_valid(&add_fault(scenario, SOUTH, 20_000.0..20_000.0, corruption));
    let status = get_status(&simulation, SCOUT);
    assert!(status.counters.released_count > usual_release_count, "the revocation returned nothing to custody");
    assert_eq!(status.backlog_count, 0);
}

#[test]
fn repair_of_corruption_takes_control_bytes_in_proportion_to_the_damage() {
    let measure_repair = |payload_count: u32| {
        let times_s = (0..16_000).map(|index| f64::from(index) / 100.0).chain([9000.0]);
        let scenario = build_long_scenario(14, times_s, 100);
        let scenario = add_fault(scenario, SOUTH, 5000.0..5000.0, FaultKind::Corrupt { payload_count });
        let simulation = simulate_valid(&scenario);
        assert_archive_is_whole(&simulation, SOUTH);
        assert_eq!(get_status(&simulation, SCOUT).backlog_count, 0);
        [NORTH, SOUTH].map(|station| count_control_bytes(&simulation, station, Role::Station)).iter().sum::<u64>()
    };
    let undamaged_bytes = measure_repair(0);
    for payload_count in [2000, 8000] {
        let bytes_per_payload = (measure_repair(payload_count) - undamaged_bytes) / u64::from(payload_count);
        assert!(bytes_per_payload < 200, "{bytes_per_payload} bytes for each of {payload_count} payloads");
    }
}

#[test]
fn wiped_station_without_its_terrestrial_link_stays_catching_up() {
    let mut scenario = remove_backbone(build_restarting_scenario(12, 80));
    scenario.contacts.retain(|contact| contact.node_a == SOUTH || contact.start_s < 8000.0);
    scenario.nodes[SATELLITE.index()].storage_bytes = 300_000;
    let scenario = add_fault(scenario, SOUTH, 9000.0..9010.0, FaultKind::Wipe);
    let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
    let status = get_status(&simulation, SOUTH);
    assert!(status.item_count < 80 && status.is_catching_up, "{status:?}");
}

#[test]
fn full_station_is_catching_up_and_counts_what_it_lacks() {
    let mut scenario = build_scenario(40, 100_000);
    scenario.nodes[SOUTH.index()].storage_bytes = 3_000_000;
    let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
    let status = get_status(&simulation, SOUTH);
    assert!(status.is_catching_up && status.missing_count > 0);
    assert_eq!(status.item_count + status.missing_count, 40);
    assert_archive_is_whole(&simulation, NORTH);
}

#[test]
fn robot_keeps_the_last_copy_of_a_saved_observation_until_it_is_saved_again() {
    let mut scenario = build_long_scenario(16, (0..10).map(f64::from), 100_000);
    scenario.nodes[ROVER.index()].storage_bytes = 4_000_000;
    // The rover hears of both wipes at 4,600 s, and then captures more than its store holds.
    let captures = (0..60).map(|index| Observation {
        time_s: 4800.0 + f64::from(index),
        robot: ROVER,
        ..build_observation(50, 100_000)
    });
    scenario.observations.extend(captures);
    for node in [SCOUT, SATELLITE, NORTH, SOUTH] {
        scenario = add_fault(scenario, node, 4000.0..4010.0, FaultKind::Wipe);
    }
    let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
    assert!(simulation.run.outcomes[..10].iter().all(|outcome| outcome.saved < Time::NEVER));
    assert!(simulation.run.outcomes.iter().any(|outcome| outcome.status == PutStatus::Refused));
    for station in [NORTH, SOUTH] {
        assert!(simulation.nodes[station.index()].intact.contains_range(0..10));
    }
    assert_eq!(get_status(&simulation, ROVER).backlog_count, 0);
}

#[test]
fn relay_with_a_wrong_clock_changes_no_age() {
    for offset_s in [-600.0, -3.0 * PERIOD_S, -YEAR_S, YEAR_S] {
        let mut scenario = build_long_scenario(5, [4100.0], 100_000);
        scenario.contacts.retain(|contact| contact.start_s < 4300.0);
        let simulation =
            simulate_valid(&add_fault(scenario, SATELLITE, 4150.0..4350.0, FaultKind::ClockSkew { offset_s }));
        let captured_at = get_status(&simulation, SATELLITE).oldest_unsaved_at.unwrap();
        assert_eq!(captured_at - build_scenario(0, 1).settings.start_at, 4_100_000, "offset_s {offset_s}");
    }
}

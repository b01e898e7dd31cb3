//! What a link does not carry: a signature for each header, and headers that the receiver has or is about to get.

use super::harness::*;
use crate::headers::PayloadSource;

/// The scout then has a recent claim.
fn create_supplied_fleet() -> TestFleet {
    let mut fleet = TestFleet::new();
    fleet.run_pass(STATION, SCOUT, 10);
    fleet
}

fn start_pass(fleet: &mut TestFleet, duration_ms: i64) {
    fleet.open_link(SCOUT, SATELLITE);
    let now = fleet.now;
    fleet.get_node(SCOUT).exchange.set_pass_end(SATELLITE, now + duration_ms, now);
    fleet.run_seconds(5);
}

#[test]
fn captures_of_a_pass_leave_every_two_minutes_before_its_end_and_with_a_hazard() {
    let mut fleet = create_supplied_fleet();
    start_pass(&mut fleet, 200_000);
    let first = fleet.capture_observation(SCOUT, NOTE, 0);
    fleet.run_seconds(110);
    assert!(!fleet.has_header(SATELLITE, first));
    fleet.run_seconds(10);
    assert!(fleet.has_header(SATELLITE, first));

    let hazard = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.get_node(SCOUT).exchange.close_group();
    fleet.run_seconds(5);
    assert!(fleet.has_header(SATELLITE, hazard));

    let last = fleet.capture_observation(SCOUT, NOTE, 0);
    fleet.run_seconds(60);
    assert!(fleet.has_header(SATELLITE, last));
}

#[test]
fn captures_leave_at_once_on_a_long_link_and_without_stations() {
    for (mut fleet, duration_ms) in [(create_supplied_fleet(), 3_600_000), (TestFleet::new(), 200_000)] {
        start_pass(&mut fleet, duration_ms);
        let note = fleet.capture_observation(SCOUT, NOTE, 0);
        fleet.run_seconds(5);
        assert!(fleet.has_header(SATELLITE, note), "duration_ms {duration_ms}");
    }
}

#[test]
fn a_payload_whose_group_never_arrives_gets_its_header_copied_and_no_claim_covers_it_before() {
    let mut fleet = TestFleet::new();
    fleet.run_seconds(10);
    let hole = fleet.capture_observation(SCOUT, HOLE, 0);
    let arrived_at = fleet.now;
    fleet.receive_payload(STATION, hole);
    fleet.run_seconds(60);
    fleet.run_pass(STATION, ROVER, 10);
    assert!(!fleet.has_header(ROVER, hole) && fleet.find_completeness(ROVER, 0, HOLE).unwrap().through < arrived_at);

    fleet.run_seconds(70);
    fleet.run_pass(STATION, ROVER, 10);
    assert!(fleet.has_header(ROVER, hole) && fleet.find_completeness(ROVER, 0, HOLE).unwrap().through > arrived_at);
}

#[test]
fn no_claim_covers_a_payload_that_waits_for_its_group_when_the_clock_steps_back() {
    for clock_offset_ms in [100_000, 3_600_000] {
        let mut fleet = TestFleet::new();
        fleet.run_seconds(10);
        fleet.get_node(STATION).clock_offset_ms = clock_offset_ms;
        let (hole, arrived_at) = (fleet.capture_observation(SCOUT, HOLE, 0), fleet.now);
        fleet.receive_payload(STATION, hole);
        fleet.run_seconds(30);
        fleet.get_node(STATION).clock_offset_ms = 0;
        fleet.run_pass(STATION, ROVER, 40);
        // A node measures a step only to within one tick.
        let is_covered = fleet.find_completeness(ROVER, 0, HOLE).unwrap().through >= arrived_at + 1000;
        assert!(fleet.has_header(ROVER, hole) || !is_covered, "clock_offset_ms {clock_offset_ms}");

        fleet.run_seconds(70);
        fleet.run_pass(STATION, ROVER, 10);
        assert!(fleet.has_header(ROVER, hole), "clock_offset_ms {clock_offset_ms}");
    }
}

#[test]
fn no_claim_covers_an_uncopied_header_when_the_clock_steps_back_during_a_write() {
    let mut fleet = TestFleet::new();
    fleet.run_seconds(10);
    fleet.get_node(STATION).clock_offset_ms = 100_000;
    let first = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.store_payload(STATION, first, PayloadSource::Upload);
    fleet.run_seconds(1);
    let (now, station) = (fleet.now, fleet.get_node(STATION));
    station.clock_offset_ms = 0;
    station.exchange.handle_tick(&station.payloads, now);
    let (second, arrived_at) = (fleet.capture_observation(SCOUT, HOLE, 0), fleet.now);
    fleet.store_payload(STATION, second, PayloadSource::Upload);
    // The write of the first header takes this long.
    fleet.now += 30_000;
    fleet.run_seconds(1);
    fleet.get_node(STATION).has_failing_disk = true;
    fleet.run_pass(STATION, ROVER, 40);
    assert!(fleet.has_header(ROVER, first) && !fleet.has_header(ROVER, second));
    assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().through < arrived_at);
}

#[test]
fn a_new_claim_replaces_one_from_a_time_when_all_clocks_were_ahead() {
    let mut fleet = TestFleet::new();
    for clock_offset_ms in [365 * DAY_MS, 0] {
        fleet.nodes.iter_mut().for_each(|node| node.clock_offset_ms = clock_offset_ms);
        fleet.run_seconds(10);
        fleet.run_pass(STATION, SATELLITE, 10);
        fleet.run_pass(SATELLITE, SECOND_SATELLITE, 10);
        let contact_end = fleet.now + clock_offset_ms;
        fleet.run_seconds(100);
        fleet.run_pass(SECOND_SATELLITE, ROVER, 10);
        assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().through <= contact_end);
    }
}

#[test]
fn a_relayed_header_is_not_requested_while_its_origin_sends_it() {
    let mut fleet = TestFleet::new();
    let hole = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.run_pass(SCOUT, ROVER, 10);
    [SCOUT, ROVER].into_iter().for_each(|robot| fleet.open_link(robot, SATELLITE));
    fleet.run_seconds(10);
    assert!(fleet.has_header(ROVER, hole) && fleet.has_header(SATELLITE, hole));
    assert_eq!([SCOUT, ROVER].map(|robot| fleet.traffic[&(robot, SATELLITE)].header_count), [1, 0]);
}

#[test]
fn a_robot_does_not_return_the_header_of_a_download() {
    let mut fleet = TestFleet::new();
    let hole = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.open_link(ROVER, SATELLITE);
    fleet.run_seconds(5);
    fleet.store_payload(ROVER, hole, PayloadSource::Other);
    fleet.run_seconds(5);
    assert!(fleet.has_header(ROVER, hole));
    assert_eq!(fleet.traffic[&(ROVER, SATELLITE)].header_count, 0);
}

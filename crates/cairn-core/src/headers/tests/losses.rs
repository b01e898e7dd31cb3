//! What a node knew of and lacks is a gap of its own ground and kind, until the node has the header again.

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::find_latest_gap;
use cairn_model::fleet::NodeId;
use cairn_model::value::KindId;

use super::harness::*;
use super::pending::{check_history, has_gap};
use crate::headers::PayloadSource;

/// Returns whether the rover has a claim of the last 10 minutes and of every age.
fn passes_check(fleet: &TestFleet, site: u32, kind: KindId) -> bool {
    let found = fleet.find_completeness(ROVER, site, kind);
    found.is_some_and(|found| found.through > fleet.now - 600_000 && !found.lacks_history(None))
}

/// Asserts at each second that no check of the rover passes at site 3 without `hole`.
fn run_checked(fleet: &mut TestFleet, hole: Alias, duration_s: u32) {
    for elapsed_s in 0..duration_s {
        fleet.run_seconds(1);
        assert!(!passes_check(fleet, 3, HOLE) || fleet.has_header(ROVER, hole), "after {elapsed_s} s");
    }
}

/// Returns a hole at site 3 whose payload the station has had for a minute, and whose header it is too old to copy.
fn archive_old_hole(fleet: &mut TestFleet) -> Alias {
    let hole = fleet.create_capture(SCOUT, HOLE, 3, 9 * DAY_MS);
    fleet.store_payload(STATION, hole, PayloadSource::Other);
    fleet.run_seconds(60);
    hole
}

#[test]
fn a_corrupt_payload_is_a_gap_from_its_report_until_its_header_is_copied_again() {
    for (loss_s, repair_s) in (0..6).flat_map(|loss_s| [0, 1, 2, 20, 45].map(|repair_s| (loss_s, repair_s))) {
        let mut fleet = TestFleet::new();
        let hole = archive_old_hole(&mut fleet);
        fleet.set_interest(ROVER, 3, Some(3));
        fleet.open_link(STATION, ROVER);
        run_checked(&mut fleet, hole, loss_s);
        fleet.corrupt_payload(STATION, hole);
        run_checked(&mut fleet, hole, repair_s);
        fleet.store_payload(STATION, hole, PayloadSource::Other);
        run_checked(&mut fleet, hole, 90);
        assert!(passes_check(&fleet, 3, HOLE), "loss after {loss_s} s, repair after {repair_s} s");
        assert!(!has_gap(&fleet, STATION, 3));
    }
}

#[test]
fn a_corrupt_payload_fails_only_the_checks_of_its_ground_and_kind_also_after_a_restart() {
    let mut fleet = TestFleet::new();
    let hole = archive_old_hole(&mut fleet);
    fleet.corrupt_payload(STATION, hole);
    assert_eq!(fleet.get_node(STATION).exchange.claim_bounds(), None);
    fleet.run_seconds(5);
    fleet.restart_node(STATION);
    assert_eq!(check_history(&mut fleet, STATION, 1), [false; 2]);
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);
    assert!(passes_check(&fleet, 3, NOTE));
    let (now, station) = (fleet.now, &mut fleet.nodes[STATION.index()]);
    assert_eq!(find_latest_gap(station.exchange.gaps(), &get_region(3), NOTE, &station.manifest), None);
    let holdings = station.exchange.describe_holdings(&station.payloads, &station.retired, false, now).unwrap();
    assert!(holdings.old.contains(hole), "another station would count this state without the hole or its gap");
}

#[test]
fn a_header_that_was_lost_with_the_index_is_a_gap_until_it_arrives_again() {
    let mut fleet = TestFleet::new();
    let hole = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.run_pass(SCOUT, STATION, 10);
    fleet.get_node(STATION).lacking = vec![fleet.captures[&hole].to_pending(&fleet.manifest)];
    fleet.erase_table(STATION);
    assert_eq!(check_history(&mut fleet, STATION, 1), [false; 2]);
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);
    fleet.run_pass(SCOUT, STATION, 10);
    assert_eq!(check_history(&mut fleet, STATION, 3), [false; 2]);
}

/// Gives `holder` a hole at site 3, and then a flood of the same robot at `flood_site`, for which it deletes the hole.
fn displace_hole(fleet: &mut TestFleet, holder: NodeId, flood_site: u32) -> Alias {
    let hole = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.set_interest(SCOUT, 3, None);
    fleet.run_pass(SCOUT, holder, 10);
    assert!(fleet.has_header(holder, hole));
    fleet.start_stream(SCOUT);
    (0..2000).for_each(|_| _ = fleet.capture_observation(SCOUT, HOLE, flood_site));
    fleet.run_pass(SCOUT, holder, 30);
    fleet.set_capacity(holder, 500);
    fleet.set_interest(ROVER, 3, Some(3));
    fleet.get_node(holder).exchange.set_spare_bytes(u64::MAX);
    fleet.run_seconds(10);
    assert!(!fleet.has_header(holder, hole));
    hole
}

fn relay_claim(fleet: &mut TestFleet, station: NodeId, satellite: NodeId) {
    fleet.now += 2 * fleet.manifest.cycle_ms;
    fleet.run_pass(station, satellite, 60);
    fleet.run_pass(satellite, ROVER, 20);
}

#[test]
fn a_header_that_a_satellite_has_deleted_is_a_gap_on_every_path_until_it_arrives_again() {
    let mut fleet = TestFleet::new();
    let hole = displace_hole(&mut fleet, SATELLITE, 1);
    fleet.restart_node(SATELLITE);
    for satellite in [SATELLITE, SECOND_SATELLITE, SATELLITE, SATELLITE] {
        relay_claim(&mut fleet, STATION, satellite);
        assert!(!passes_check(&fleet, 3, HOLE) && passes_check(&fleet, 3, NOTE), "{satellite:?}");
    }
    assert!(has_gap(&fleet, STATION, 3) && !has_gap(&fleet, STATION, 2));
    assert_eq!(fleet.get_node(SATELLITE).exchange.table.deleted().to_stored(), None);

    fleet.run_pass(SCOUT, STATION, 30);
    relay_claim(&mut fleet, STATION, SECOND_SATELLITE);
    assert!(passes_check(&fleet, 3, HOLE) && fleet.has_header(ROVER, hole));
}

#[test]
fn a_gap_from_a_report_or_a_list_outlasts_the_index() {
    let mut fleet = TestFleet::new();
    displace_hole(&mut fleet, SATELLITE, 1);
    relay_claim(&mut fleet, STATION, SATELLITE);
    fleet.share_pending_list(STATION, SECOND_STATION);
    fleet.run_seconds(5);
    for station in [STATION, SECOND_STATION] {
        // Release 0.5.0 has stored the list only in its state.
        for is_upgraded in [false, true] {
            if is_upgraded {
                fleet.get_node(station).stored_pending.clear();
                fleet.restart_node(station);
                fleet.run_seconds(5);
            }
            let node = fleet.get_node(station);
            node.lacking = node.stored_pending.clone();
            fleet.erase_table(station);
            fleet.run_seconds(5);
            assert!(has_gap(&fleet, station, 3), "{station:?}, is_upgraded {is_upgraded}");
        }
    }
}

#[test]
fn a_station_lacks_no_retracted_gap_that_another_lists_with_an_unretracted_one() {
    let mut fleet = TestFleet::new();
    let first = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.run_seconds(10);
    let period = START..fleet.now;
    fleet.run_seconds(10);
    let second = fleet.capture_observation(SCOUT, HOLE, 3);
    let [own, mut merged] = [first, second].map(|alias| fleet.captures[&alias].to_pending(&fleet.manifest));
    (merged.extent, merged.aliases) =
        (merged.extent.union(&own.extent), AliasSet::from_iter([first, second]).to_encoded());
    for (station, entry) in [(STATION, own), (SECOND_STATION, merged)] {
        fleet.get_node(station).lacking = vec![entry];
        fleet.erase_table(station);
    }
    fleet.run_seconds(5);
    fleet.manifest.retractions.periods.push((SCOUT, period));
    fleet.publish_manifest([STATION, SECOND_STATION]);
    fleet.share_pending_list(SECOND_STATION, STATION);
    fleet.run_seconds(5);
    let (now, other) = (fleet.now, fleet.get_node(SECOND_STATION));
    let mut lacking = other.exchange.describe_holdings(&other.payloads, &other.retired, false, now).unwrap().old;
    assert!(lacking.contains(first));
    fleet.get_node(STATION).exchange.remove_known(&mut lacking);
    assert!(lacking.is_empty(), "the station would lack history on all ground");
}

#[test]
fn a_satellite_keeps_its_gap_in_a_claim_from_another_satellite() {
    let mut fleet = TestFleet::new();
    let hole = displace_hole(&mut fleet, SATELLITE, 1);
    fleet.run_pass(STATION, SECOND_SATELLITE, 20);
    fleet.run_pass(SECOND_SATELLITE, SATELLITE, 20);
    fleet.open_link(SATELLITE, ROVER);
    run_checked(&mut fleet, hole, 20);
    assert!(passes_check(&fleet, 3, NOTE));
}

#[test]
fn a_retracted_header_beyond_a_satellites_share_is_a_gap_after_the_undoing() {
    let mut fleet = TestFleet::new();
    let nodes = [ROVER, SATELLITE, STATION];
    fleet.set_capacity(SATELLITE, 1000);
    let holes = Vec::from_iter((0..64).map(|_| fleet.capture_observation(SCOUT, HOLE, 3)));
    fleet.run_pass(SCOUT, SATELLITE, 10);
    fleet.manifest.retractions.periods.push((SCOUT, START..fleet.now));
    fleet.publish_manifest(nodes);
    fleet.get_node(SATELLITE).exchange.set_spare_bytes(u64::MAX);
    fleet.set_interest(ROVER, 3, Some(3));
    relay_claim(&mut fleet, STATION, SATELLITE);
    assert!(passes_check(&fleet, 3, HOLE) && !fleet.has_header(SATELLITE, holes[0]));
    fleet.manifest.retractions.periods.clear();
    fleet.publish_manifest(nodes);
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);
}

#[test]
fn the_header_of_an_old_upload_leaves_a_satellite_ahead_of_its_payload() {
    let mut fleet = TestFleet::new();
    let hole = fleet.create_capture(SCOUT, HOLE, 3, 9 * DAY_MS);
    fleet.store_payload(SATELLITE, hole, PayloadSource::Upload);
    fleet.run_seconds(5);
    fleet.run_pass(SATELLITE, STATION, 10);
    assert!(fleet.has_header(STATION, hole));
}

#[test]
#[should_panic(expected = "the robot has forgotten its gap")]
fn known_issue_a_robot_forgets_a_deleted_header_that_no_station_has_had() {
    let mut fleet = TestFleet::new();
    fleet.set_interest(ROVER, 3, Some(3));
    displace_hole(&mut fleet, ROVER, 3);
    relay_claim(&mut fleet, STATION, SATELLITE);
    assert!(!passes_check(&fleet, 3, HOLE), "the robot has forgotten its gap");
}

//! A station knows of a header whose payload has not arrived, and its table lacks that header.

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::find_latest_gap;
use cairn_model::fleet::NodeId;
use cairn_model::record::MAX_RECORD_BYTES;
use prost::Message as _;

use super::harness::*;
use crate::headers::PayloadSource;

const ALL_NODES: [NodeId; 6] = [SCOUT, ROVER, SATELLITE, SECOND_SATELLITE, STATION, SECOND_STATION];

/// Returns holes of the scout whose headers it has sent to the station, in a stream of their own.
fn send_holes(fleet: &mut TestFleet, site: u32, count: usize) -> Vec<Alias> {
    fleet.start_stream(SCOUT);
    let holes = (0..count).map(|_| fleet.capture_observation(SCOUT, HOLE, site)).collect();
    fleet.run_pass(SCOUT, STATION, 10);
    holes
}

/// Returns whether the own answers of `station`, and then those of a robot that declares `site` there, lack history.
fn check_history(fleet: &mut TestFleet, station: NodeId, site: u32) -> [bool; 2] {
    // An earlier claim with the whole history counts for a cycle.
    fleet.now += 2 * fleet.manifest.cycle_ms;
    fleet.set_interest(ROVER, site, Some(site));
    fleet.run_pass(station, ROVER, 60);
    [has_gap(fleet, station, site), fleet.find_completeness(ROVER, site, HOLE).unwrap().lacks_history(None)]
}

fn has_gap(fleet: &TestFleet, station: NodeId, site: u32) -> bool {
    let gaps = fleet.nodes[station.index()].exchange.gaps();
    find_latest_gap(gaps, &[get_tile(site)], fleet.manifest.model.resolution).is_some()
}

/// Returns 2,000 holes at site 3, of which the station's table has had to delete most. The scout is not heard again.
fn delete_pending_holes(fleet: &mut TestFleet) -> Vec<Alias> {
    let holes = send_holes(fleet, 3, 2000);
    assert!(holes.iter().all(|alias| fleet.has_header(STATION, *alias)));
    fleet.set_capacity(STATION, 500);
    fleet.get_node(STATION).exchange.set_spare_bytes(u64::MAX);
    fleet.run_seconds(10);
    assert!(fleet.get_node(STATION).headers.len() < 500);
    holes
}

/// Returns a hole at site 3 that has been pending at the station for nine days.
fn age_pending_hole(fleet: &mut TestFleet) -> Alias {
    let hole = send_holes(fleet, 3, 1)[0];
    fleet.now += 9 * DAY_MS;
    fleet.run_seconds(10);
    hole
}

#[test]
fn deleted_pending_headers_withhold_the_history_of_their_zones_until_their_payloads_arrive() {
    let mut fleet = TestFleet::new();
    let holes = delete_pending_holes(&mut fleet);
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);
    assert_eq!(check_history(&mut fleet, STATION, 1), [false; 2]);

    // A new manifest resets the rest of the stored state.
    fleet.manifest.model.kinds[usize::from(SCAN.0)].is_distinct = true;
    fleet.publish_manifest([ROVER]);
    fleet.get_node(STATION).manifest = fleet.manifest.clone();
    fleet.set_capacity(STATION, 100_000);
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);

    fleet.now += 30 * DAY_MS;
    holes[1..].iter().for_each(|alias| fleet.store_payload(STATION, *alias, PayloadSource::Other));
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);
    fleet.store_payload(STATION, holes[0], PayloadSource::Other);
    assert_eq!(check_history(&mut fleet, STATION, 3), [false; 2]);
    assert!(holes.iter().all(|alias| fleet.has_header(ROVER, *alias)));
    assert_eq!(fleet.get_node(STATION).exchange.published_pending(), []);
}

#[test]
fn a_retraction_ends_a_gap_and_its_undoing_leaves_one_until_the_headers_return() {
    let mut fleet = TestFleet::new();
    delete_pending_holes(&mut fleet);
    fleet.manifest.retractions.periods.push((SCOUT, START..fleet.now));
    fleet.publish_manifest(ALL_NODES.into_iter().filter(|node| *node != SCOUT));
    assert_eq!(check_history(&mut fleet, STATION, 3), [false; 2]);

    fleet.set_capacity(STATION, 100_000);
    fleet.manifest.retractions.periods.clear();
    fleet.publish_manifest(ALL_NODES);
    fleet.now += 9 * DAY_MS;
    assert_eq!(check_history(&mut fleet, STATION, 3), [true; 2]);
    fleet.run_pass(SCOUT, STATION, 20);
    assert_eq!(check_history(&mut fleet, STATION, 3), [false; 2]);
    assert_eq!(fleet.get_node(ROVER).headers.len(), 2000);
}

#[test]
fn a_full_table_of_archived_headers_spares_a_pending_one_and_never_has_a_gap() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(STATION, 4000);
    let hole = send_holes(&mut fleet, 3, 1)[0];
    for _ in 0..100 {
        for _ in 0..100 {
            let alias = fleet.create_capture(SCOUT, HOLE, 1, 0);
            fleet.store_payload(STATION, alias, PayloadSource::Upload);
        }
        for _ in 0..4 {
            fleet.run_seconds(1);
            assert_eq!(fleet.get_node(STATION).exchange.gaps()[..], []);
        }
    }
    assert!(fleet.get_node(STATION).headers.len() < 4000);
    assert_eq!(check_history(&mut fleet, STATION, 3), [false; 2]);
    assert!(fleet.has_header(ROVER, hole));
}

#[test]
fn a_deletion_leaves_a_gap_even_if_the_payloads_cannot_be_looked_up() {
    let mut fleet = TestFleet::new();
    send_holes(&mut fleet, 3, 2000);
    fleet.set_capacity(STATION, 500);
    fleet.get_node(STATION).has_unreadable_payload_index = true;
    fleet.get_node(STATION).exchange.set_spare_bytes(u64::MAX);
    fleet.run_seconds(15);
    assert!(fleet.get_node(STATION).headers.len() < 500);
    fleet.restart_node(STATION);
    fleet.run_seconds(1);
    assert!(has_gap(&fleet, STATION, 3));
}

#[test]
fn a_station_gets_an_old_pending_header_over_any_path_and_claims_no_history_there_until_then() {
    for relay in [None, Some(SATELLITE), Some(ROVER)] {
        let mut fleet = TestFleet::new();
        let hole = age_pending_hole(&mut fleet);
        fleet.share_pending_list(STATION, SECOND_STATION);
        fleet.run_seconds(5);
        fleet.restart_node(SECOND_STATION);
        assert_eq!(check_history(&mut fleet, SECOND_STATION, 1), [false; 2]);
        assert_eq!(check_history(&mut fleet, SECOND_STATION, 3), [true; 2]);

        relay.inspect(|relay| fleet.run_pass(STATION, *relay, 20));
        fleet.run_pass(relay.unwrap_or(STATION), SECOND_STATION, 20);
        assert!(fleet.has_header(SECOND_STATION, hole), "relay {relay:?}");
        assert_eq!(check_history(&mut fleet, SECOND_STATION, 3), [false; 2]);
        assert!(fleet.has_header(ROVER, hole));
    }
}

#[test]
fn a_station_claims_no_history_where_its_full_table_declines_a_pending_header_of_another() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(SECOND_STATION, 2000);
    let hole = send_holes(&mut fleet, 3, 1)[0];
    fleet.start_stream(SCOUT);
    for _ in 0..5000 {
        let alias = fleet.create_capture(SCOUT, HOLE, 1, 0);
        fleet.store_payload(STATION, alias, PayloadSource::Upload);
        fleet.get_node(SECOND_STATION).payloads.insert(alias);
    }
    fleet.run_seconds(20);
    fleet.run_pass(STATION, SECOND_STATION, 60);
    assert!(!fleet.has_header(SECOND_STATION, hole));
    for (author, reader) in [(SECOND_STATION, STATION), (STATION, SECOND_STATION)] {
        fleet.share_pending_list(author, reader);
        fleet.run_seconds(5);
    }
    assert!(has_gap(&fleet, SECOND_STATION, 3), "the declined hole leaves no gap");
    assert!(!has_gap(&fleet, SECOND_STATION, 1));
    assert_eq!(fleet.get_node(STATION).exchange.gaps()[..], []);

    fleet.store_payload(SECOND_STATION, hole, PayloadSource::Other);
    fleet.run_seconds(40);
    assert!(!has_gap(&fleet, SECOND_STATION, 3));
}

#[test]
fn a_list_of_payloads_that_the_reader_holds_leaves_no_gap_and_is_not_published_again() {
    let mut fleet = TestFleet::new();
    let hole = age_pending_hole(&mut fleet);
    let station = fleet.get_node(SECOND_STATION);
    station.payloads.insert(hole);
    station.retired.insert(hole);
    for _ in 0..10 {
        fleet.share_pending_list(STATION, SECOND_STATION);
        fleet.run_seconds(1);
        assert_eq!(fleet.get_node(SECOND_STATION).exchange.published_pending(), []);
    }
    assert!(!has_gap(&fleet, SECOND_STATION, 3));
}

#[test]
fn a_list_beyond_the_size_limit_is_a_gap_for_its_readers_until_it_shrinks() {
    let mut fleet = TestFleet::new();
    age_pending_hole(&mut fleet);
    let mut list = fleet.get_node(STATION).exchange.published_pending().to_vec();
    let stream = list[0].aliases.to_set().unwrap().iter().next().unwrap().stream;
    let scattered =
        AliasSet::from_iter((1..=MAX_RECORD_BYTES as u32).map(|index| Alias { stream, sequence: 2 * index }));
    list[0].aliases = scattered.to_encoded();
    fleet.get_node(STATION).exchange.set_station_pending(NodeId(9), list, &AliasSet::new());
    fleet.run_seconds(5);
    let published = fleet.get_node(STATION).exchange.published_pending();
    assert!(published.iter().map(|entry| entry.encoded_len()).sum::<usize>() < 1000);
    fleet.share_pending_list(STATION, SECOND_STATION);
    fleet.run_pass(STATION, SECOND_STATION, 10);
    assert!(has_gap(&fleet, SECOND_STATION, 3) && !has_gap(&fleet, SECOND_STATION, 1));

    fleet.get_node(STATION).payloads.insert_all(&scattered);
    fleet.run_seconds(40);
    fleet.share_pending_list(STATION, SECOND_STATION);
    fleet.run_seconds(5);
    assert!(!has_gap(&fleet, SECOND_STATION, 3));
}

//! A station knows of a header whose payload has not arrived, and its table lacks that header.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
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
pub fn check_history(fleet: &mut TestFleet, station: NodeId, site: u32) -> [bool; 2] {
    // An earlier claim with the whole history counts for a cycle.
    fleet.now += 2 * fleet.manifest.cycle_ms;
    fleet.set_interest(ROVER, site, Some(site));
    fleet.run_pass(station, ROVER, 60);
    [has_gap(fleet, station, site), fleet.find_completeness(ROVER, site, HOLE).unwrap().lacks_history(None)]
}

pub fn has_gap(fleet: &TestFleet, station: NodeId, site: u32) -> bool {
    let gaps = fleet.nodes[station.index()].exchange.gaps();
    find_latest_gap(gaps, &get_region(site), HOLE, &fleet.manifest).is_some()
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

/// Gives `holder` a pending hole at site 3 and then 5,000 holes at site 1. The second station has space for 2,000
/// headers, and if `is_flood_archived` the payloads of those at site 1.
fn hide_hole_behind_flood(fleet: &mut TestFleet, holder: NodeId, is_flood_archived: bool) -> Alias {
    fleet.set_capacity(SECOND_STATION, 2000);
    let hole = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.start_stream(SCOUT);
    for _ in 0..5000 {
        let alias = fleet.capture_observation(SCOUT, HOLE, 1);
        fleet.get_node(SECOND_STATION).payloads.extend(is_flood_archived.then_some(alias));
    }
    fleet.set_interest(SCOUT, 1, Some(3));
    fleet.run_seconds(20);
    if holder != SCOUT {
        fleet.run_pass(SCOUT, holder, 60);
    }
    assert!(fleet.has_header(holder, hole));
    hole
}

#[test]
fn a_full_station_stores_each_offered_pending_header_or_has_a_gap() {
    for holder in [STATION, SATELLITE, SCOUT] {
        let mut fleet = TestFleet::new();
        let hole = hide_hole_behind_flood(&mut fleet, holder, true);
        fleet.run_pass(holder, SECOND_STATION, 60);
        assert!(fleet.get_node(SECOND_STATION).headers.len() < 2000);
        let [station_lacks_history, rover_lacks_history] = check_history(&mut fleet, SECOND_STATION, 3);
        assert!(station_lacks_history || fleet.has_header(SECOND_STATION, hole), "holder {holder:?}");
        assert!(rover_lacks_history || fleet.has_header(ROVER, hole), "holder {holder:?}");
        assert!(!has_gap(&fleet, SECOND_STATION, 1));

        fleet.store_payload(SECOND_STATION, hole, PayloadSource::Other);
        fleet.run_seconds(40);
        assert!(!has_gap(&fleet, SECOND_STATION, 3));
    }
}

#[test]
fn a_full_station_receives_each_header_once_and_requests_its_gaps_when_it_has_space() {
    for holder in [STATION, SATELLITE, SCOUT] {
        let mut fleet = TestFleet::new();
        hide_hole_behind_flood(&mut fleet, holder, false);
        let count_received = |fleet: &mut TestFleet| {
            fleet.run_pass(holder, SECOND_STATION, 90);
            fleet.traffic[&(holder, SECOND_STATION)].header_count
        };
        let first_count = count_received(&mut fleet);
        assert!((5001..5500).contains(&first_count), "holder {holder:?} sent {first_count} headers");
        fleet.now += DAY_MS / 2;
        assert_eq!(count_received(&mut fleet), 0, "holder {holder:?}");
        assert!(has_gap(&fleet, SECOND_STATION, 1));

        fleet.set_capacity(SECOND_STATION, 100_000);
        count_received(&mut fleet);
        assert_eq!(fleet.get_node(SECOND_STATION).headers.len(), 5001);
        assert_eq!(fleet.get_node(SECOND_STATION).exchange.gaps()[..], []);
    }
}

#[test]
fn a_station_stores_a_burst_of_batches_that_exceeds_its_free_space() {
    let mut fleet = TestFleet::new();
    let hole = hide_hole_behind_flood(&mut fleet, SATELLITE, false);
    fleet.link_bytes = 1 << 20;
    fleet.run_pass(SATELLITE, SECOND_STATION, 20);
    assert!(fleet.has_header(SECOND_STATION, hole) || has_gap(&fleet, SECOND_STATION, 3));
    assert!(fleet.get_node(SECOND_STATION).headers.len() < 2000);
}

#[test]
fn a_retraction_makes_a_full_station_request_the_pending_headers_that_it_has_deleted() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(STATION, 2000);
    let holes = send_holes(&mut fleet, 3, 200);
    let flood_start = fleet.now;
    send_holes(&mut fleet, 1, 5000);
    fleet.run_pass(SCOUT, STATION, 60);
    assert!(has_gap(&fleet, STATION, 3));
    fleet.manifest.retractions.periods.push((SCOUT, flood_start..fleet.now));
    fleet.publish_manifest(ALL_NODES);
    fleet.run_pass(SCOUT, STATION, 20);
    assert!(holes.iter().all(|alias| fleet.has_header(STATION, *alias)));
    assert_eq!(fleet.get_node(STATION).exchange.gaps()[..], []);
}

fn set_retraction(fleet: &mut TestFleet, is_retracted: bool) {
    fleet.manifest.retractions.periods = Vec::from_iter(is_retracted.then_some((SCOUT, START..Timestamp::MAX)));
    fleet.publish_manifest(ALL_NODES);
    fleet.run_seconds(10);
}

#[test]
fn stations_that_lose_their_tables_in_turn_during_a_retraction_have_a_gap_after_its_undoing() {
    let mut fleet = TestFleet::new();
    let hole = send_holes(&mut fleet, 3, 1)[0];
    fleet.run_pass(STATION, SATELLITE, 10);
    set_retraction(&mut fleet, true);
    for (wiped, other) in [(SECOND_STATION, STATION), (STATION, SECOND_STATION)] {
        fleet.erase_table(wiped);
        fleet.share_pending_list(other, wiped);
        fleet.run_pass(wiped, other, 10);
        assert_eq!(check_history(&mut fleet, wiped, 3), [false; 2]);
    }
    set_retraction(&mut fleet, false);
    for station in [STATION, SECOND_STATION] {
        assert_eq!(check_history(&mut fleet, station, 3), [true; 2]);
    }
    fleet.run_pass(SATELLITE, STATION, 10);
    assert_eq!(check_history(&mut fleet, STATION, 3), [false; 2]);
    assert!(fleet.has_header(ROVER, hole));
}

#[test]
fn an_undone_retraction_restores_a_pending_header_that_no_station_has_had() {
    for (holder, relay) in [(SATELLITE, None), (ROVER, None), (ROVER, Some(SATELLITE))] {
        for (retracted_days, is_restarted) in [(0, false), (0, true), (20, false), (20, true)] {
            let mut fleet = TestFleet::new();
            let wait_and_restart = |fleet: &mut TestFleet, duration_ms| {
                fleet.now += duration_ms;
                // The retention is counted from the newest header.
                let alias = fleet.create_capture(ROVER, HOLE, 0, 0);
                fleet.store_payload(holder, alias, PayloadSource::Upload);
                fleet.run_seconds(10);
                if is_restarted {
                    fleet.restart_node(holder);
                    fleet.set_interest(ROVER, 0, None);
                    fleet.run_seconds(10);
                }
            };
            let hole = fleet.capture_observation(SCOUT, HOLE, 0);
            fleet.run_pass(SCOUT, holder, 10);
            set_retraction(&mut fleet, true);
            wait_and_restart(&mut fleet, retracted_days * DAY_MS);
            fleet.run_pass(holder, STATION, 10);
            assert!(!fleet.has_header(STATION, hole));

            set_retraction(&mut fleet, false);
            wait_and_restart(&mut fleet, DAY_MS);
            relay.inspect(|relay| fleet.run_pass(holder, *relay, 10));
            fleet.run_pass(relay.unwrap_or(holder), STATION, 10);
            assert!(
                fleet.has_header(STATION, hole),
                "{holder:?}, {relay:?}, {retracted_days} days, is_restarted {is_restarted}"
            );

            wait_and_restart(&mut fleet, 9 * DAY_MS);
            fleet.run_pass(holder, SECOND_STATION, 10);
            assert!(!fleet.has_header(SECOND_STATION, hole), "a restored header never expires on {holder:?}");
        }
    }
}

#[test]
fn a_retracted_list_beyond_the_size_limit_is_no_gap_and_displaces_no_other_entry() {
    let mut fleet = TestFleet::new();
    age_pending_hole(&mut fleet);
    let expected = fleet.get_node(STATION).exchange.published_pending().to_vec();
    let mut list = expected.clone();
    list[0].extent.source = ROVER.0.into();
    list[0].aliases = create_scattered_aliases(StreamId::new(ROVER, 1)).to_encoded();
    fleet.manifest.retractions.periods.push((ROVER, START..Timestamp::MAX));
    fleet.publish_manifest(ALL_NODES);
    fleet.get_node(STATION).exchange.set_station_pending(NodeId(9), list, &AliasSet::new());
    fleet.run_seconds(5);
    assert_eq!(fleet.get_node(STATION).exchange.published_pending(), expected);
}

/// Returns a set whose encoding exceeds the size limit of a record.
fn create_scattered_aliases(stream: StreamId) -> AliasSet {
    (1..=MAX_RECORD_BYTES as u32).map(|index| Alias { stream, sequence: 2 * index }).collect()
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
    let scattered = create_scattered_aliases(stream);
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

/// Returns whether the second station has a gap after reading a list of `aliases`, whose payloads it holds.
fn has_gap_for_held_list(aliases: AliasSet) -> bool {
    let mut fleet = TestFleet::new();
    let hole = age_pending_hole(&mut fleet);
    let mut list = fleet.get_node(STATION).exchange.published_pending().to_vec();
    list[0].aliases = aliases.to_encoded();
    fleet.get_node(STATION).exchange.set_station_pending(NodeId(9), list, &AliasSet::new());
    fleet.run_seconds(5);
    fleet.get_node(SECOND_STATION).payloads.insert(hole);
    fleet.get_node(SECOND_STATION).payloads.insert_all(&aliases);
    let receipted = fleet.get_node(SECOND_STATION).payloads.clone();
    let author = &fleet.get_node(STATION).exchange;
    let list = if author.has_oversized_pending() {
        assert_eq!(author.build_unreceipted_pending(&AliasSet::new()), author.published_pending());
        author.build_unreceipted_pending(&receipted)
    } else {
        author.published_pending().to_vec()
    };
    fleet.get_node(SECOND_STATION).exchange.set_station_pending(STATION, list, &AliasSet::new());
    fleet.run_seconds(5);
    has_gap(&fleet, SECOND_STATION, 3)
}

#[test]
fn a_list_beyond_the_size_limit_is_no_gap_for_a_reader_that_holds_its_payloads() {
    let aliases = create_scattered_aliases(StreamId::new(SCOUT, 99));
    assert!(!has_gap_for_held_list(aliases.select_first(1000)), "the control has a gap");
    assert!(!has_gap_for_held_list(aliases), "a station that holds every listed payload has a gap");
}

#[test]
fn state_lists_headers_without_payloads_at_any_age_unless_their_stream_is_retired() {
    let mut fleet = TestFleet::new();
    let old = AliasSet::from_iter([age_pending_hole(&mut fleet)]);
    let (recent, none) = (AliasSet::from_iter(send_holes(&mut fleet, 3, 2)), AliasSet::new());
    let now = fleet.now;
    let exchange = &mut fleet.get_node(STATION).exchange;
    let holdings = exchange.describe_holdings(&none, &none, false, now).unwrap();
    assert_eq!((&holdings.recent, &holdings.old), (&recent, &old));
    assert_eq!(exchange.describe_holdings(&none, &recent, false, now).unwrap().recent, none);
}

mod claims;
mod corrections;
mod floods;
mod grouping;
mod harness;
mod history;
mod losses;
mod pending;
mod random_claims;
mod renumbering;
mod scale;

use std::collections::BTreeMap;

use cairn_model::alias::AliasSet;
use cairn_model::completeness::UNLIMITED_SINCE;
use cairn_model::fleet::{NodeId, Role};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::harness::*;
use super::{HeaderInterest, PayloadSource};

/// Carries what the scout has to the rover by way of a station, on two different satellites.
fn relay_through_station(fleet: &mut TestFleet) {
    fleet.run_pass(SCOUT, SATELLITE, 10);
    fleet.run_pass(SATELLITE, STATION, 10);
    fleet.run_pass(STATION, SECOND_SATELLITE, 10);
    fleet.run_pass(SECOND_SATELLITE, ROVER, 10);
}

#[test]
fn a_robot_gets_the_distinct_headers_near_it_once() {
    let mut fleet = TestFleet::new();
    let [scan, hole, distant_hole] =
        [(SCAN, 0), (HOLE, 0), (HOLE, 3)].map(|(kind, site)| fleet.capture_observation(SCOUT, kind, site));
    relay_through_station(&mut fleet);
    assert_eq!([scan, hole, distant_hole].map(|alias| fleet.has_header(ROVER, alias)), [false, true, false]);
    let completeness = fleet.find_completeness(ROVER, 0, HOLE).unwrap();
    assert_eq!((completeness.station, completeness.since), (STATION, UNLIMITED_SINCE));
    assert_eq!(fleet.find_completeness(ROVER, 3, HOLE), None);
    assert!(fleet.has_summary(ROVER, scan) && fleet.find_completeness(ROVER, 0, SCAN).is_some());

    fleet.set_interest(ROVER, 0, Some(3));
    fleet.run_pass(SATELLITE, ROVER, 10);
    assert!(fleet.has_header(ROVER, distant_hole));
    assert_eq!(fleet.traffic[&(SATELLITE, ROVER)].header_count, 1);
}

#[test]
fn a_satellite_gets_a_header_again_until_it_lists_it_in_the_global_zone() {
    let mut fleet = TestFleet::new();
    let correction = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.run_pass(SCOUT, SATELLITE, 10);
    fleet.run_pass(SATELLITE, STATION, 10);
    let count_sent_headers = |fleet: &mut TestFleet| {
        fleet.traffic.clear();
        fleet.run_pass(SATELLITE, STATION, 10);
        fleet.traffic[&(STATION, SATELLITE)].header_count
    };
    assert_eq!(count_sent_headers(&mut fleet), 0);
    fleet.add_global_zone(STATION, correction);
    assert_eq!(count_sent_headers(&mut fleet), 1, "the satellite does not learn of the global zone");
    fleet.add_global_zone(SATELLITE, correction);
    assert_eq!(count_sent_headers(&mut fleet), 0);
}

#[test]
fn robots_and_satellites_relay_without_a_station_and_claim_nothing() {
    let mut fleet = TestFleet::new();
    let hole = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.run_pass(SCOUT, ROVER, 10);
    fleet.run_pass(ROVER, SATELLITE, 10);
    fleet.run_pass(SATELLITE, SECOND_SATELLITE, 10);
    assert!(fleet.has_header(SECOND_SATELLITE, hole));
    assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);
}

#[test]
fn a_capture_reaches_another_robot_in_the_same_pass() {
    let mut fleet = TestFleet::new();
    fleet.open_link(SCOUT, SATELLITE);
    fleet.open_link(ROVER, SATELLITE);
    fleet.run_seconds(10);
    let hole = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.run_seconds(6);
    assert!(fleet.has_header(ROVER, hole));
}

#[test]
fn a_valley_of_100_000_headers_fits_one_pass_and_later_passes_cost_under_two_kilobytes() {
    let mut fleet = TestFleet::new();
    for index in 0..200_000 {
        fleet.capture_observation(SCOUT, [SCAN, HOLE, SCAN, NOTE][index % 4], 0);
    }
    fleet.run_seconds(400);
    for (sender, receiver) in [(SCOUT, SATELLITE), (SATELLITE, ROVER)] {
        fleet.run_pass(sender, receiver, 240);
        assert_eq!(fleet.get_node(receiver).headers.len(), 100_000);
    }
    fleet.now += DAY_MS / 24;
    fleet.run_seconds(2);
    fleet.restart_node(ROVER);
    fleet.set_interest(ROVER, 0, None);
    fleet.run_pass(SATELLITE, ROVER, 10);
    let total_bytes = fleet.traffic[&(SATELLITE, ROVER)].total_bytes + fleet.traffic[&(ROVER, SATELLITE)].total_bytes;
    assert!(total_bytes < 2000, "{total_bytes} bytes");
}

#[test]
fn declared_zones_and_newer_headers_go_first() {
    let mut fleet = TestFleet::new();
    let declared = fleet.capture_observation(SCOUT, HOLE, 3);
    let nearby: Vec<_> = (0..5000).map(|_| fleet.capture_observation(SCOUT, HOLE, 0)).collect();
    fleet.run_pass(SCOUT, SATELLITE, 30);
    fleet.set_interest(ROVER, 0, Some(3));
    fleet.run_pass(SATELLITE, ROVER, 5);
    assert_eq!([declared, nearby[4999], nearby[100]].map(|alias| fleet.has_header(ROVER, alias)), [true, true, false]);
}

#[test]
fn an_allowance_limits_the_headers_received_and_the_claim_covers_none_of_the_others() {
    let mut fleet = TestFleet::new();
    (0..2000).for_each(|_| _ = fleet.capture_observation(SCOUT, HOLE, 0));
    fleet.run_pass(SCOUT, SATELLITE, 30);
    fleet.run_pass(SATELLITE, STATION, 30);
    fleet.open_link(SATELLITE, ROVER);
    fleet.get_node(ROVER).exchange.set_allowance(SATELLITE, Some(80_000));
    for _ in 0..30 {
        fleet.run_seconds(1);
        let allowance_bytes = 80_000_u64.saturating_sub(fleet.traffic[&(SATELLITE, ROVER)].total_bytes as u64);
        fleet.get_node(ROVER).exchange.set_allowance(SATELLITE, Some(allowance_bytes));
    }
    assert!((40_000..=80_000).contains(&fleet.traffic[&(SATELLITE, ROVER)].total_bytes));
    let found = fleet.find_completeness(ROVER, 0, HOLE).unwrap();
    let mut covered = fleet.captures.values().filter(|capture| capture.entry.captured_at > found.since);
    assert!(found.lacks_history(None) && covered.all(|capture| fleet.has_header(ROVER, capture.entry.alias)));

    fleet.get_node(ROVER).exchange.set_allowance(SATELLITE, None);
    fleet.run_seconds(30);
    assert_eq!(fleet.get_node(ROVER).headers.len(), 2000);
    assert!(!fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));
}

#[test]
fn max_age_limits_only_speculation() {
    let mut fleet = TestFleet::new();
    let note = fleet.capture_observation(SCOUT, NOTE, 0);
    fleet.run_pass(SCOUT, SATELLITE, 10);
    fleet.now += 2 * DAY_MS;
    fleet.run_pass(SATELLITE, STATION, 10);
    fleet.run_pass(SATELLITE, ROVER, 10);
    assert!(!fleet.has_header(ROVER, note));
    assert_eq!(fleet.find_completeness(ROVER, 0, NOTE).unwrap().since, fleet.captures[&note].entry.captured_at);

    fleet.set_interest(ROVER, 0, Some(0));
    fleet.run_pass(SATELLITE, ROVER, 10);
    assert!(fleet.has_header(ROVER, note));
    assert_eq!(fleet.find_completeness(ROVER, 0, NOTE).unwrap().since, UNLIMITED_SINCE);
}

#[test]
fn a_declared_area_gets_headers_from_the_archive() {
    let mut fleet = TestFleet::new();
    let [old_hole, distant_hole] = [0, 3].map(|site| fleet.capture_observation(SCOUT, HOLE, site));
    fleet.now += 365 * DAY_MS;
    // An archive of an earlier release has payloads and no table of headers.
    fleet.get_node(STATION).payloads.extend([old_hole, distant_hole]);
    fleet.restart_node(STATION);
    relay_through_station(&mut fleet);
    assert!(!fleet.has_header(SECOND_SATELLITE, old_hole));
    assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().since > START);

    fleet.set_interest(ROVER, 0, Some(0));
    relay_through_station(&mut fleet);
    assert_eq!([old_hole, distant_hole].map(|alias| fleet.has_header(SECOND_SATELLITE, alias)), [true, false]);
    assert!(fleet.has_header(ROVER, old_hole));
    assert_eq!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().since, UNLIMITED_SINCE);
    fleet.now += DAY_MS / 4;
    relay_through_station(&mut fleet);
    let later = fleet.find_completeness(ROVER, 0, HOLE).unwrap();
    assert!(later.through > fleet.now - 60_000 && !later.lacks_history(None));
}

#[test]
fn no_claim_counts_while_a_header_is_rejected_or_the_station_catches_up() {
    let mut fleet = TestFleet::new();
    fleet.get_node(ROVER).rejected_alias = Some(fleet.capture_observation(SCOUT, HOLE, 0));
    relay_through_station(&mut fleet);
    assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);

    let mut fleet = TestFleet::new();
    fleet.get_node(STATION).is_catching_up = true;
    relay_through_station(&mut fleet);
    assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);
}

#[test]
fn a_fast_station_clock_neither_overstates_a_claim_nor_expires_headers() {
    let mut fleet = TestFleet::new();
    let hole = fleet.capture_observation(SCOUT, HOLE, 0);
    fleet.run_pass(SCOUT, STATION, 10);
    fleet.get_node(STATION).clock_offset_ms = 365 * DAY_MS;
    fleet.run_pass(STATION, SATELLITE, 10);
    let contact_end = fleet.now;
    fleet.now += DAY_MS;
    fleet.run_pass(SATELLITE, ROVER, 10);
    assert!(fleet.has_header(STATION, hole));
    assert!(fleet.find_completeness(ROVER, 0, HOLE).is_none_or(|found| found.through <= contact_end));
}

#[test]
fn a_kind_that_becomes_distinct_travels_too() {
    let mut fleet = TestFleet::new();
    let [scan, _] = [SCAN, HOLE].map(|kind| fleet.capture_observation(SCOUT, kind, 0));
    fleet.store_payload(STATION, scan, PayloadSource::Upload);
    relay_through_station(&mut fleet);
    fleet.manifest.model.kinds[usize::from(SCAN.0)].is_distinct = true;
    fleet.publish_manifest([STATION, SECOND_SATELLITE]);
    relay_through_station(&mut fleet);
    assert_eq!(fleet.find_completeness(ROVER, 0, SCAN), None, "the rover still takes a summary as sufficient");

    fleet.publish_manifest([ROVER]);
    relay_through_station(&mut fleet);
    assert!(fleet.has_header(ROVER, scan) && fleet.find_completeness(ROVER, 0, SCAN).is_some());
}

#[test]
fn retired_payloads_of_a_kind_that_becomes_distinct_travel_whatever_the_clock_reads() {
    for clock_offset_ms in [0, -3_600_000] {
        let mut fleet = TestFleet::new();
        let scan = fleet.capture_observation(SCOUT, SCAN, 0);
        fleet.store_payload(STATION, scan, PayloadSource::Upload);
        fleet.run_seconds(10);
        fleet.manifest.model.kinds[usize::from(SCAN.0)].is_distinct = true;
        fleet.publish_manifest([SECOND_SATELLITE, ROVER]);
        let station = &mut fleet.nodes[STATION.index()];
        (station.clock_offset_ms, station.manifest) = (clock_offset_ms, fleet.manifest.clone());
        station.exchange.set_fleet(&fleet.manifest, &AliasSet::new());
        fleet.run_seconds(10);
        fleet.get_node(STATION).clock_offset_ms = 0;
        relay_through_station(&mut fleet);
        assert!(fleet.has_header(ROVER, scan));
        assert!(fleet.find_completeness(ROVER, 0, SCAN).unwrap().since < fleet.captures[&scan].entry.captured_at);
    }
}

#[test]
fn a_full_table_keeps_the_newest_headers_and_does_not_fetch_the_others_again() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(SECOND_SATELLITE, 2000);
    let holes: Vec<_> = (0..4000).map(|_| fleet.capture_observation(SCOUT, HOLE, 0)).collect();
    fleet.run_pass(SCOUT, STATION, 30);
    fleet.run_pass(STATION, SECOND_SATELLITE, 100);
    let header_count = fleet.get_node(SECOND_SATELLITE).headers.len();
    assert!((1400..=2000).contains(&header_count), "{header_count} headers");
    fleet.run_pass(STATION, SECOND_SATELLITE, 30);
    assert_eq!(fleet.traffic[&(STATION, SECOND_SATELLITE)].header_count, 0);
    fleet.run_pass(SECOND_SATELLITE, ROVER, 30);
    let since = fleet.find_completeness(ROVER, 0, HOLE).unwrap().since;
    let covered: Vec<_> = holes.iter().filter(|alias| fleet.captures[alias].entry.captured_at > since).collect();
    assert!(covered.len() >= 1300 && covered.iter().all(|alias| fleet.has_header(ROVER, **alias)));
}

#[test]
fn an_exhausted_allowance_stops_only_the_headers_outside_declared_ground() {
    let mut fleet = TestFleet::new();
    let [nearby, declared] = [0, 3].map(|site| fleet.capture_observation(SCOUT, HOLE, site));
    fleet.run_pass(SCOUT, STATION, 10);
    fleet.set_interest(ROVER, 0, Some(3));
    fleet.open_link(STATION, ROVER);
    fleet.get_node(ROVER).exchange.set_allowance(STATION, Some(0));
    fleet.run_seconds(10);
    assert_eq!([nearby, declared].map(|alias| fleet.has_header(ROVER, alias)), [false, true]);
    assert_eq!([0, 3].map(|site| fleet.find_completeness(ROVER, site, HOLE).is_some()), [false, true]);
}

#[test]
fn a_likely_area_gets_its_history_once_and_keeps_its_claim() {
    let mut fleet = TestFleet::new();
    let old_hole = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.now += 30 * DAY_MS;
    fleet.store_payload(STATION, old_hole, PayloadSource::Other);
    let interest = HeaderInterest { likely_tiles: vec![get_tile(3)], ..HeaderInterest::default() };
    fleet.get_node(ROVER).exchange.set_interest(interest.clone());
    relay_through_station(&mut fleet);
    assert!(fleet.has_header(ROVER, old_hole));
    assert!(!fleet.find_completeness(ROVER, 3, HOLE).unwrap().lacks_history(None));
    fleet.get_node(ROVER).exchange.set_interest(interest);
    fleet.now += 2 * fleet.manifest.cycle_ms;
    fleet.erase_table(SECOND_SATELLITE);
    relay_through_station(&mut fleet);
    assert_eq!(fleet.traffic[&(STATION, SECOND_SATELLITE)].header_count, 0);
    assert!(!fleet.find_completeness(ROVER, 3, HOLE).unwrap().lacks_history(None));
}

#[test]
fn a_slow_origin_clock_hides_no_header_from_declared_ground() {
    for clock_offset_ms in [-30 * DAY_MS, -START] {
        let mut fleet = TestFleet::new();
        fleet.get_node(SCOUT).clock_offset_ms = clock_offset_ms;
        let hole = fleet.capture_observation(SCOUT, HOLE, 0);
        fleet.store_payload(STATION, hole, PayloadSource::Upload);
        relay_through_station(&mut fleet);
        assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));
        fleet.set_interest(ROVER, 0, Some(0));
        fleet.run_pass(STATION, SATELLITE, 20);
        fleet.run_pass(SATELLITE, ROVER, 10);
        assert!(fleet.has_header(ROVER, hole));
        assert!(!fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));
    }
}

#[test]
fn old_notes_between_holes_neither_lengthen_requests_nor_stay_away_from_declared_ground() {
    let mut fleet = TestFleet::new();
    let aliases: Vec<_> = (0..6000).map(|index| fleet.capture_observation(SCOUT, [NOTE, HOLE][index % 2], 0)).collect();
    fleet.run_pass(SCOUT, STATION, 60);
    fleet.now += 2 * DAY_MS;
    fleet.run_pass(STATION, ROVER, 30);
    fleet.restart_node(ROVER);
    fleet.set_interest(ROVER, 0, None);
    fleet.run_pass(STATION, ROVER, 10);
    assert!(fleet.traffic[&(ROVER, STATION)].total_bytes < 500, "{:?}", fleet.traffic[&(ROVER, STATION)]);
    assert!(fleet.find_completeness(ROVER, 0, NOTE).unwrap().since >= fleet.captures[&aliases[5998]].entry.captured_at);

    fleet.set_interest(ROVER, 0, Some(0));
    fleet.run_pass(STATION, ROVER, 30);
    assert_eq!(fleet.get_node(ROVER).headers.len(), 6000);
}

#[test]
fn a_robot_passes_its_summaries_and_its_claim_to_another_for_the_ground_that_it_knows() {
    let mut fleet = TestFleet::new();
    let scan = fleet.capture_observation(SCOUT, SCAN, 0);
    fleet.run_pass(SCOUT, STATION, 10);
    fleet.now += DAY_MS / 24;
    fleet.set_interest(ROVER, 0, Some(3));
    fleet.run_pass(SCOUT, ROVER, 10);
    assert!(fleet.has_summary(ROVER, scan));
    let expected = fleet.find_completeness(SCOUT, 0, HOLE).unwrap();
    assert_eq!([0, 3].map(|site| fleet.find_completeness(ROVER, site, HOLE)), [Some(expected), None]);
}

#[test]
fn a_robot_is_unsupplied_without_a_recent_claim_that_reaches_back() {
    let mut fleet = TestFleet::new();
    let is_unsupplied = |fleet: &TestFleet| fleet.nodes[ROVER.index()].exchange.is_unsupplied(fleet.now);
    assert!(is_unsupplied(&fleet));
    relay_through_station(&mut fleet);
    assert!(!is_unsupplied(&fleet));
    fleet.now += DAY_MS / 4;
    assert!(is_unsupplied(&fleet));

    fleet.set_capacity(SECOND_SATELLITE, 200);
    (0..1000).for_each(|_| _ = fleet.capture_observation(SCOUT, HOLE, 0));
    relay_through_station(&mut fleet);
    fleet.run_pass(STATION, SECOND_SATELLITE, 100);
    fleet.run_pass(SECOND_SATELLITE, ROVER, 10);
    assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().through > fleet.now - 60_000 && is_unsupplied(&fleet));
}

/// Applies one random capture, link change, fault or jump of time.
fn apply_random_step(fleet: &mut TestFleet, random: &mut ChaCha8Rng, uses_groups: bool) {
    let [node, peer] = [(); 2].map(|()| NodeId(random.random_range(0..ROLES.len() as u16)));
    let robot = *[SCOUT, ROVER].choose(random).unwrap();
    let site = random.random_range(0..3);
    match random.random_range(0..23) {
        0..4 => {
            for _ in 0..random.random_range(1..80) {
                let alias = fleet.capture_observation(robot, *[SCAN, HOLE, NOTE].choose(random).unwrap(), site);
                match random.random_bool(0.3) {
                    true if uses_groups => fleet.receive_payload(STATION, alias),
                    true => fleet.store_payload(STATION, alias, PayloadSource::Other),
                    false => {}
                }
            }
        }
        4..12 if node != peer && !fleet.list_peers(node).contains(&peer) => fleet.open_link(node, peer),
        4..14 => fleet.close_link(node, peer),
        14 | 15 => fleet.set_interest(robot, site, random.random_bool(0.6).then(|| random.random_range(0..3))),
        16 => {
            fleet.set_capacity(node, *[200, 600, 100_000].choose(random).unwrap());
            if ROLES[node.index()] == Role::Robot {
                fleet.set_interest(node, site, None);
            }
        }
        17 => fleet.get_node(node).has_failing_disk = random.random_bool(0.3),
        18 => fleet.now += DAY_MS / 24,
        19 => fleet.now += random.random_range(0..3 * DAY_MS),
        _ => {
            let allowance_bytes = *[None, None, Some(0), Some(40_000)].choose(random).unwrap();
            fleet.get_node(robot).exchange.set_allowance(peer, allowance_bytes);
        }
    }
}

#[test]
fn completeness_is_true_under_random_faults() {
    let mut statement_count = 0;
    for seed in 0..45 {
        let (mut fleet, mut random) = (TestFleet::new(), ChaCha8Rng::seed_from_u64(seed));
        // By station and time: the aliases whose headers or payloads it had.
        let mut snapshots =
            BTreeMap::from([STATION, SECOND_STATION].map(|station| ((station, START), AliasSet::new())));
        for _ in 0..400 {
            if random.random_bool(0.5) {
                apply_random_step(&mut fleet, &mut random, seed >= 30);
            }
            fleet.run_seconds(1);
            for station in [STATION, SECOND_STATION] {
                let node = &fleet.nodes[station.index()];
                snapshots.insert((station, fleet.now), node.payloads.iter().chain(node.headers.clone()).collect());
            }
            let queries = [SCOUT, ROVER].into_iter().flat_map(|robot| (0..3).map(move |site| (robot, site)));
            for ((robot, site), kind) in queries.zip([HOLE, NOTE, HOLE, NOTE, HOLE, NOTE]) {
                let Some(found) = fleet.find_completeness(robot, site, kind) else { continue };
                statement_count += 1;
                let (_, before) = snapshots.range(..=(found.station, found.through)).next_back().unwrap();
                let (_, after) = snapshots.range((found.station, found.through)..).next().unwrap();
                for alias in before.intersection(after).iter() {
                    let capture = &fleet.captures[&alias];
                    let is_covered =
                        capture.site == site && capture.entry.kind == kind && capture.entry.captured_at > found.since;
                    assert!(!is_covered || fleet.has_header(robot, alias), "seed {seed}: {alias} in {found:?}");
                }
            }
        }
    }
    assert!(statement_count > 10_000, "only {statement_count} statements");
}

#[test]
fn a_peer_of_release_0_4_is_refused_and_reported_until_it_is_upgraded() {
    let mut fleet = TestFleet::new();
    let hole = fleet.capture_observation(SCOUT, HOLE, 3);
    fleet.run_pass(SCOUT, STATION, 10);
    fleet.set_interest(ROVER, 3, Some(3));
    for is_outdated in [true, false] {
        fleet.get_node(ROVER).is_outdated = is_outdated;
        fleet.run_pass(ROVER, STATION, 10);
        assert_eq!(fleet.get_node(STATION).exchange.outdated_peers().contains(&ROVER), is_outdated);
        assert_eq!(fleet.find_completeness(ROVER, 3, HOLE).is_some(), !is_outdated, "whether the peer has a claim");
        assert_eq!(fleet.has_header(ROVER, hole), !is_outdated);
    }
}

//! Sequences of events after which a claim must be either true or absent, and after which one must return.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{Area, NodeId, Retractions};
use cairn_model::value::KindId;

use super::harness::*;
use crate::headers::{HeaderInterest, PayloadSource};

const HOUR_MS: i64 = DAY_MS / 24;

/// Returns a capture that only the station has.
fn archive_capture(fleet: &mut TestFleet, kind: KindId, site: u32, age_ms: i64, source: PayloadSource) -> Alias {
    let alias = fleet.create_capture(SCOUT, kind, site, age_ms);
    fleet.store_payload(STATION, alias, source);
    alias
}

fn relay_to_rover(fleet: &mut TestFleet) {
    fleet.run_pass(STATION, SATELLITE, 20);
    fleet.run_pass(SATELLITE, ROVER, 10);
}

fn set_distinct(fleet: &mut TestFleet, kind: KindId, nodes: impl IntoIterator<Item = NodeId>) {
    fleet.manifest.model.kinds[usize::from(kind.0)].is_distinct = true;
    fleet.publish_manifest(nodes);
}

/// Checks that `robot` has `alias`, or has no claim that covers it. The station has had it since `known_at`.
#[track_caller]
fn assert_not_hidden(fleet: &TestFleet, robot: NodeId, alias: Alias, known_at: Timestamp) {
    let Capture { entry, site, .. } = fleet.captures[&alias];
    let found = fleet.find_completeness(robot, site, entry.kind);
    let is_covered = found.is_some_and(|found| found.since < entry.captured_at && found.through >= known_at);
    assert!(fleet.has_header(robot, alias) || !is_covered, "{found:?} covers {alias}, which the robot lacks");
}

/// Checks that the rover has `alias`, and a fresh claim of every age for its site and kind.
#[track_caller]
fn assert_complete(fleet: &TestFleet, alias: Alias) {
    let Capture { entry, site, .. } = fleet.captures[&alias];
    let found = fleet.find_completeness(ROVER, site, entry.kind);
    assert!(found.is_some_and(|found| !found.lacks_history(None) && found.through > fleet.now - 90_000), "{found:?}");
    assert!(fleet.has_header(ROVER, alias), "{found:?} covers {alias}, which the rover lacks");
}

#[test]
fn history_includes_the_old_members_of_a_block_that_has_grown_since_the_request() {
    let mut fleet = TestFleet::new();
    let old_hole = archive_capture(&mut fleet, HOLE, 3, 30 * DAY_MS, PayloadSource::Upload);
    fleet.run_seconds(5);
    fleet.open_link(STATION, SATELLITE);
    fleet.run_seconds(10);
    archive_capture(&mut fleet, NOTE, 1, 0, PayloadSource::Upload);
    fleet.run_seconds(5);
    fleet.set_interest(ROVER, 0, Some(3));
    fleet.run_seconds(20);
    fleet.run_pass(SATELLITE, ROVER, 10);
    assert_complete(&fleet, old_hole);
}

#[test]
fn a_restart_after_a_retirement_forgets_neither_an_omission_nor_a_failed_copy() {
    for (age_ms, has_failing_disk) in [(30 * DAY_MS, false), (0, true)] {
        let mut fleet = TestFleet::new();
        archive_capture(&mut fleet, HOLE, 1, 0, PayloadSource::Upload);
        fleet.run_seconds(5);
        fleet.now += HOUR_MS;
        fleet.run_seconds(5);
        fleet.start_stream(SCOUT);
        fleet.get_node(STATION).has_failing_disk = has_failing_disk;
        let hole = archive_capture(&mut fleet, HOLE, 3, age_ms, PayloadSource::Other);
        fleet.run_seconds(5);
        fleet.retire_streams(STATION);
        fleet.get_node(STATION).has_failing_disk = false;
        fleet.restart_node(STATION);
        fleet.set_interest(ROVER, 0, Some(3));
        relay_to_rover(&mut fleet);
        assert_complete(&fleet, hole);

        fleet.now += HOUR_MS;
        fleet.run_seconds(5);
        fleet.retire_streams(STATION);
        assert!(fleet.get_node(STATION).retired.contains(hole));
    }
}

#[test]
fn an_alias_skipped_in_an_interrupted_pass_arrives_once_its_zone_is_declared() {
    let mut fleet = TestFleet::new();
    let interest = HeaderInterest { predicted_tiles: vec![get_tile(0), get_tile(1)], ..HeaderInterest::default() };
    fleet.get_node(ROVER).exchange.set_interest(interest);
    archive_capture(&mut fleet, HOLE, 0, 3 * DAY_MS, PayloadSource::Upload);
    fleet.run_pass(STATION, ROVER, 10);
    let queued = archive_capture(&mut fleet, HOLE, 1, 3 * DAY_MS, PayloadSource::Upload);
    let note = fleet.create_capture(SCOUT, NOTE, 1, 2 * DAY_MS);
    fleet.start_stream(SCOUT);
    (0..2000).for_each(|_| _ = archive_capture(&mut fleet, HOLE, 0, 60 * HOUR_MS, PayloadSource::Upload));
    fleet.run_seconds(10);
    fleet.link_bytes = 2000;
    fleet.open_link(STATION, ROVER);
    fleet.run_seconds(3);
    fleet.store_payload(STATION, note, PayloadSource::Upload);
    fleet.run_seconds(8);
    fleet.close_link(STATION, ROVER);
    assert!(!fleet.has_header(ROVER, queued));

    fleet.link_bytes = 35_000;
    fleet.now += HOUR_MS;
    fleet.set_interest(ROVER, 0, Some(1));
    fleet.run_pass(STATION, ROVER, 20);
    assert_complete(&fleet, note);
}

#[test]
fn a_claim_about_summaries_does_not_count_once_their_kind_is_distinct() {
    for (relay, has_new_manifest) in [(SATELLITE, false), (SATELLITE, true), (SCOUT, false), (SCOUT, true)] {
        let mut fleet = TestFleet::new();
        let line = fleet.create_capture(SCOUT, SCAN, 0, 0);
        fleet.captures.get_mut(&line).unwrap().covered_site = 3;
        fleet.store_payload(STATION, line, PayloadSource::Upload);
        fleet.run_pass(STATION, relay, 10);
        set_distinct(&mut fleet, SCAN, [STATION, ROVER].into_iter().chain(has_new_manifest.then_some(relay)));
        fleet.run_pass(relay, ROVER, 10);
        assert_not_hidden(&fleet, ROVER, line, START);
        assert!(fleet.find_completeness(ROVER, 0, HOLE).is_some());

        fleet.publish_manifest([SATELLITE]);
        relay_to_rover(&mut fleet);
        assert_complete(&fleet, line);
    }
}

#[test]
fn an_old_summary_in_a_declared_zone_does_not_withhold_the_history() {
    let mut fleet = TestFleet::new();
    let hole = archive_capture(&mut fleet, HOLE, 3, 0, PayloadSource::Upload);
    // Its summary is in the declared zone, and its footprint touches no declared tile.
    let scan = fleet.create_capture(SCOUT, SCAN, 1, 0);
    fleet.captures.get_mut(&scan).unwrap().covered_site = 3;
    fleet.store_payload(STATION, scan, PayloadSource::Upload);
    fleet.run_pass(STATION, SATELLITE, 10);
    fleet.now += 9 * DAY_MS;
    set_distinct(&mut fleet, SCAN, [STATION, SATELLITE, ROVER]);
    fleet.set_interest(ROVER, 0, Some(3));
    relay_to_rover(&mut fleet);
    assert!(fleet.has_summary(STATION, scan) && fleet.has_summary(SATELLITE, scan));
    assert_complete(&fleet, hole);
    assert!(!fleet.find_completeness(ROVER, 3, SCAN).unwrap().lacks_history(None));
}

#[test]
fn a_station_whose_writes_fail_or_block_claims_nothing_later() {
    for has_hung_disk in [false, true] {
        let mut fleet = TestFleet::new();
        fleet.open_link(STATION, ROVER);
        fleet.open_link(STATION, SCOUT);
        fleet.run_seconds(10);
        let station = fleet.get_node(STATION);
        (station.has_failing_disk, station.has_hung_disk) = (!has_hung_disk, has_hung_disk);
        let (hole, offered_at) = (fleet.create_capture(SCOUT, HOLE, 0, 0), fleet.now);
        fleet.store_payload(SCOUT, hole, PayloadSource::Upload);
        fleet.run_seconds(100);
        assert_not_hidden(&fleet, ROVER, hole, offered_at);

        let station = fleet.get_node(STATION);
        (station.has_failing_disk, station.has_hung_disk) = (false, false);
        fleet.close_link(STATION, SCOUT);
        fleet.run_pass(STATION, SCOUT, 40);
        assert_complete(&fleet, hole);
    }
}

#[test]
fn unreadable_history_does_not_stop_the_claim_of_recent_headers() {
    let mut fleet = TestFleet::new();
    archive_capture(&mut fleet, HOLE, 3, 30 * DAY_MS, PayloadSource::Other);
    fleet.get_node(STATION).has_unreadable_history = true;
    fleet.set_interest(ROVER, 0, Some(3));
    fleet.run_pass(STATION, ROVER, 200);
    let found = fleet.find_completeness(ROVER, 3, HOLE).unwrap();
    assert!(found.lacks_history(None) && found.through > fleet.now - 60_000, "{found:?}");
}

#[test]
fn a_claim_from_a_shared_clock_lead_ends_when_its_holder_is_corrected() {
    for (holder, is_restarted) in [(SATELLITE, false), (SCOUT, false), (ROVER, false), (ROVER, true)] {
        let mut fleet = TestFleet::new();
        [STATION, holder].into_iter().for_each(|node| fleet.get_node(node).clock_offset_ms = HOUR_MS);
        fleet.run_pass(STATION, holder, 10);
        fleet.run_seconds(5);
        let (hole, known_at) = (archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload), fleet.now);
        fleet.now += 2 * HOUR_MS;
        fleet.run_seconds(5);
        [STATION, holder].into_iter().for_each(|node| fleet.get_node(node).clock_offset_ms = 0);
        if is_restarted {
            fleet.restart_node(ROVER);
            fleet.set_interest(ROVER, 0, None);
        }
        fleet.run_seconds(5);
        if holder != ROVER {
            fleet.run_pass(holder, ROVER, 10);
        }
        assert_not_hidden(&fleet, ROVER, hole, known_at);

        relay_to_rover(&mut fleet);
        assert_complete(&fleet, hole);
    }
}

#[test]
fn a_satellite_that_is_paused_or_reset_across_the_correction_of_a_shared_lead_repeats_no_claim() {
    for is_reset in [false, true] {
        let mut fleet = TestFleet::new();
        [STATION, SATELLITE].into_iter().for_each(|node| fleet.get_node(node).clock_offset_ms = HOUR_MS);
        fleet.run_pass(STATION, SATELLITE, 10);
        fleet.run_seconds(5);
        let (hole, known_at) = (archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload), fleet.now);
        if is_reset {
            fleet.get_node(SATELLITE).clock_offset_ms = -START;
            fleet.run_seconds(5);
        }
        // After a reset, the first plausible reading continues where the last one ended.
        fleet.now += if is_reset { HOUR_MS } else { 2 * HOUR_MS };
        [STATION, SATELLITE].into_iter().for_each(|node| fleet.get_node(node).clock_offset_ms = 0);
        fleet.run_pass(SATELLITE, ROVER, 10);
        assert_not_hidden(&fleet, ROVER, hole, known_at);

        relay_to_rover(&mut fleet);
        assert_complete(&fleet, hole);
    }
}

#[test]
fn a_pause_of_the_receiver_does_not_hide_the_lead_of_the_sender() {
    for open_s in 1..10 {
        let mut fleet = TestFleet::new();
        fleet.get_node(STATION).clock_offset_ms = HOUR_MS;
        fleet.open_link(STATION, ROVER);
        fleet.run_seconds(open_s);
        let (hole, known_at) = (archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload), fleet.now);
        fleet.now += 2 * HOUR_MS;
        for _ in 0..10 {
            fleet.run_seconds(1);
            assert_not_hidden(&fleet, ROVER, hole, known_at);
        }
        assert_complete(&fleet, hole);
    }
}

#[test]
fn a_start_with_a_fast_clock_omits_nothing_that_is_captured_later() {
    let mut fleet = TestFleet::new();
    let earlier = fleet.create_capture(SCOUT, HOLE, 0, 0);
    let station = fleet.get_node(STATION);
    station.payloads.insert(earlier);
    station.clock_offset_ms = 30 * DAY_MS;
    fleet.restart_node(STATION);
    fleet.run_seconds(10);
    fleet.get_node(STATION).clock_offset_ms = 0;
    relay_to_rover(&mut fleet);
    assert_eq!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().since, fleet.captures[&earlier].entry.captured_at);
}

#[test]
fn a_robot_that_starts_in_1970_keeps_its_claim() {
    let mut fleet = TestFleet::new();
    let hole = archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
    relay_to_rover(&mut fleet);
    fleet.get_node(ROVER).clock_offset_ms = -START;
    fleet.restart_node(ROVER);
    fleet.run_seconds(5);
    fleet.get_node(ROVER).clock_offset_ms = 0;
    fleet.run_seconds(5);
    assert_complete(&fleet, hole);
}

#[test]
fn an_undone_retraction_ends_a_claim_even_if_the_robot_cannot_write() {
    let mut fleet = TestFleet::new();
    let hole = archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
    fleet.manifest.retractions.periods.push((SCOUT, START..START + DAY_MS));
    fleet.publish_manifest([STATION, SATELLITE, ROVER]);
    relay_to_rover(&mut fleet);
    assert!(fleet.find_completeness(ROVER, 0, HOLE).is_some());
    fleet.get_node(ROVER).has_failing_disk = true;
    fleet.manifest.retractions.periods.clear();
    fleet.publish_manifest([ROVER]);
    fleet.run_seconds(5);
    assert_not_hidden(&fleet, ROVER, hole, START);
}

#[test]
fn claims_that_release_0_3_has_stored_do_not_count() {
    let mut fleet = TestFleet::new();
    let hole = archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
    relay_to_rover(&mut fleet);
    assert_complete(&fleet, hole);
    fleet.get_node(ROVER).marks.version = 0;
    fleet.restart_node(ROVER);
    fleet.set_interest(ROVER, 0, None);
    fleet.run_pass(ROVER, SCOUT, 10);
    assert_eq!([ROVER, SCOUT].map(|robot| fleet.find_completeness(robot, 0, HOLE)), [None, None]);
}

#[test]
fn a_station_recovers_the_headers_and_omissions_that_the_previous_release_forgot() {
    for age_ms in [0, 30 * DAY_MS] {
        let mut fleet = TestFleet::new();
        archive_capture(&mut fleet, HOLE, 1, 0, PayloadSource::Upload);
        fleet.run_seconds(5);
        fleet.now += HOUR_MS;
        fleet.run_seconds(5);
        fleet.start_stream(SCOUT);
        let hole = fleet.create_capture(SCOUT, HOLE, 3, age_ms);
        let station = fleet.get_node(STATION);
        station.payloads.insert(hole);
        station.retired.insert(hole);
        station.marks.version = 0;
        fleet.restart_node(STATION);
        fleet.set_interest(ROVER, 0, Some(3));
        relay_to_rover(&mut fleet);
        assert_complete(&fleet, hole);
    }
}

#[test]
fn no_claim_crosses_between_manifests_that_differ_in_a_retracted_id_or_a_contested_period() {
    let contested = Retractions { contested_periods: vec![(SCOUT, "scout".into(), 0..1)], ..Retractions::default() };
    for retractions in [Retractions { id_prefixes: [7].into(), ..Retractions::default() }, contested] {
        for (is_undone, current_count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
            let (mut fleet, path) = (TestFleet::new(), [STATION, SATELLITE, ROVER]);
            let hole = archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
            let mut versions = [Retractions::default(), retractions.clone()];
            versions.rotate_left(is_undone.into());
            for (version, node_count) in versions.into_iter().zip([path.len(), current_count]) {
                fleet.manifest.retractions = version;
                fleet.publish_manifest(path[..node_count].iter().copied());
            }
            fleet.open_link(STATION, SATELLITE);
            fleet.open_link(SATELLITE, ROVER);
            fleet.run_seconds(30);
            assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);

            fleet.publish_manifest(path);
            fleet.run_seconds(10);
            assert_complete(&fleet, hole);
        }
    }
}

#[test]
fn no_claim_reaches_a_node_with_an_earlier_manifest() {
    for (numbers, has_claim) in [([2, 1, 1], false), ([2, 2, 1], false), ([2, 1, 2], false), ([1, 2, 2], true)] {
        let (mut fleet, path) = (TestFleet::new(), [STATION, SATELLITE, ROVER]);
        let hole = archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
        for (node, number) in path.into_iter().zip(numbers) {
            fleet.manifest.manifest_number = number;
            fleet.publish_manifest([node]);
        }
        fleet.open_link(STATION, SATELLITE);
        fleet.open_link(SATELLITE, ROVER);
        fleet.run_seconds(30);
        assert!(fleet.has_header(ROVER, hole));
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE).is_some(), has_claim, "{numbers:?}");

        fleet.manifest.manifest_number = 2;
        fleet.publish_manifest(path);
        fleet.run_seconds(10);
        assert_complete(&fleet, hole);
    }
}

#[test]
fn stored_claim_does_not_count_after_a_start_under_an_earlier_manifest() {
    for (node, number) in [(SATELLITE, 1), (SATELLITE, 2), (ROVER, 1), (ROVER, 2)] {
        let mut fleet = TestFleet::new();
        archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
        fleet.manifest.manifest_number = 2;
        fleet.publish_manifest([STATION, SATELLITE, ROVER]);
        fleet.open_link(STATION, node);
        fleet.run_seconds(30);
        fleet.close_link(STATION, node);
        fleet.manifest.manifest_number = number;
        fleet.publish_manifest([SATELLITE, ROVER]);
        fleet.restart_node(node);
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE).is_some(), (node, number) == (ROVER, 2));
        fleet.open_link(SATELLITE, ROVER);
        fleet.run_seconds(30);
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE).is_some(), number == 2, "{node:?} under manifest {number}");
    }
}

#[test]
fn no_claim_reaches_a_node_that_lacks_a_redrawn_area_or_a_distinct_kind() {
    let set_area = |fleet: &mut TestFleet, east: f64| {
        let geometry = geo::Rect::new((-150.05, 68.0), (east, 68.03)).to_polygon().into();
        let area = Area::new("valley".into(), geometry, fleet.manifest.model.resolution);
        fleet.manifest.areas = [area].into_iter().collect();
    };
    for (is_area_changed, current_count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let (mut fleet, path) = (TestFleet::new(), [STATION, SATELLITE, ROVER]);
        let hole = archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
        set_area(&mut fleet, -149.95);
        fleet.publish_manifest(path);
        if is_area_changed {
            set_area(&mut fleet, -149.9);
            fleet.publish_manifest(path[..current_count].iter().copied());
        } else {
            set_distinct(&mut fleet, SCAN, path[..current_count].iter().copied());
        }
        fleet.open_link(STATION, SATELLITE);
        fleet.open_link(SATELLITE, ROVER);
        fleet.run_seconds(30);
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None, "{is_area_changed} {current_count}");

        fleet.publish_manifest(path);
        fleet.run_seconds(10);
        assert_complete(&fleet, hole);
    }
}

#[test]
fn an_undone_retraction_restores_the_pending_header_of_a_lost_robot() {
    for (is_restarted, is_sent_later) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut fleet, path) = (TestFleet::new(), [STATION, SATELLITE, ROVER]);
        let pending = fleet.capture_observation(SCOUT, HOLE, 0);
        fleet.run_pass(SCOUT, if is_sent_later { SATELLITE } else { STATION }, 10);
        fleet.manifest.retractions.periods.push((SCOUT, START..Timestamp::MAX));
        fleet.publish_manifest([STATION]);
        fleet.run_pass(STATION, SATELLITE, 20);
        fleet.publish_manifest(path);
        if is_restarted {
            fleet.restart_node(STATION);
        }
        relay_to_rover(&mut fleet);
        assert_eq!([SATELLITE, ROVER].map(|node| fleet.has_header(node, pending)), [is_sent_later, false]);

        fleet.manifest.retractions.periods[0].1.start = fleet.now;
        fleet.publish_manifest(path);
        relay_to_rover(&mut fleet);
        assert!(fleet.has_header(ROVER, pending), "{is_restarted} {is_sent_later}");
        assert_complete(&fleet, pending);
    }
}

#[test]
fn a_retracted_flood_of_pending_headers_frees_the_table_and_displaces_no_other_retracted_header() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(STATION, 16_000);
    let pending = fleet.capture_observation(ROVER, HOLE, 0);
    fleet.run_pass(ROVER, STATION, 10);
    (0..4000).for_each(|_| _ = fleet.capture_observation(SCOUT, HOLE, 0));
    fleet.run_pass(SCOUT, STATION, 120);
    assert_eq!(fleet.get_node(STATION).headers.len(), 4001);
    fleet.manifest.retractions.periods = [ROVER, SCOUT].map(|source| (source, START..Timestamp::MAX)).into();
    fleet.publish_manifest([STATION]);
    fleet.run_seconds(20);
    assert!(fleet.has_header(STATION, pending));
    assert!(fleet.get_node(STATION).headers.len() <= 16_000 / 32);
}

#[test]
fn a_station_keeps_an_expired_header_until_it_holds_the_payload() {
    for is_restarted in [false, true] {
        let mut fleet = TestFleet::new();
        let saved = archive_capture(&mut fleet, HOLE, 1, 0, PayloadSource::Upload);
        fleet.start_stream(SCOUT);
        let scan = fleet.capture_observation(SCOUT, SCAN, 3);
        fleet.start_stream(SCOUT);
        let pending = fleet.capture_observation(SCOUT, HOLE, 3);
        fleet.run_pass(SCOUT, STATION, 10);
        fleet.start_stream(SCOUT);
        fleet.now += 9 * DAY_MS;
        archive_capture(&mut fleet, NOTE, 1, 0, PayloadSource::Upload);
        fleet.run_seconds(5);
        fleet.retire_streams(STATION);
        if is_restarted {
            fleet.restart_node(STATION);
        }
        fleet.now += DAY_MS;
        fleet.run_seconds(10);
        assert!(!fleet.has_header(STATION, saved) && !fleet.has_summary(STATION, scan));
        fleet.set_interest(ROVER, 0, Some(3));
        relay_to_rover(&mut fleet);
        assert_complete(&fleet, pending);

        fleet.store_payload(STATION, pending, PayloadSource::Upload);
        fleet.now += DAY_MS;
        fleet.run_seconds(10);
        assert!(!fleet.has_header(STATION, pending));
    }
}

#[test]
fn a_satellite_keeps_a_recent_claim_of_the_whole_history_when_it_passes_a_refilling_station() {
    for refilling in [STATION, SECOND_STATION] {
        let mut fleet = TestFleet::new();
        archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
        fleet.run_pass(STATION, SATELLITE, 20);
        fleet.get_node(refilling).claim_since = START - 8 * DAY_MS;
        let relay_claim = |fleet: &mut TestFleet, station, wait_cycles: i64| {
            fleet.now += wait_cycles * fleet.manifest.cycle_ms;
            // A satellite withdraws its claim after a step of its clock, but not after a start.
            fleet.restart_node(SATELLITE);
            fleet.run_pass(station, SATELLITE, 20);
            fleet.run_pass(SATELLITE, ROVER, 10);
            fleet.find_completeness(ROVER, 0, HOLE).unwrap()
        };
        assert!(!relay_claim(&mut fleet, refilling, 1).lacks_history(None));
        let found = relay_claim(&mut fleet, refilling, 1);
        assert!(found.lacks_history(None) && found.through > fleet.now - 90_000, "{found:?}");

        fleet.get_node(refilling).claim_since = cairn_model::completeness::UNLIMITED_SINCE;
        assert!(!relay_claim(&mut fleet, STATION, 0).lacks_history(None));
    }
}

#[test]
fn a_station_knows_the_summaries_that_it_has_deleted_until_their_kind_becomes_distinct() {
    for is_restarted in [false, true] {
        let mut fleet = TestFleet::new();
        let scan = fleet.capture_observation(SCOUT, SCAN, 0);
        fleet.run_pass(SCOUT, STATION, 10);
        fleet.now += 9 * DAY_MS;
        fleet.start_stream(SCOUT);
        archive_capture(&mut fleet, HOLE, 0, 0, PayloadSource::Upload);
        fleet.run_seconds(10);
        fleet.now += DAY_MS;
        fleet.run_seconds(10);
        assert!(!fleet.has_summary(STATION, scan));
        let is_known = |fleet: &mut TestFleet| {
            let mut aliases = AliasSet::from_iter([scan]);
            fleet.get_node(STATION).exchange.remove_known(&mut aliases);
            aliases.is_empty()
        };
        fleet.restart_node(STATION);
        assert!(is_known(&mut fleet), "the restart has forgotten the summary");
        for periods in [vec![(ROVER, START..Timestamp::MAX)], Vec::new()] {
            fleet.manifest.retractions.periods = periods;
            fleet.publish_manifest([STATION]);
            assert!(is_known(&mut fleet));
        }

        fleet.run_seconds(10);
        set_distinct(&mut fleet, SCAN, [STATION]);
        if is_restarted {
            fleet.restart_node(STATION);
        }
        assert!(!is_known(&mut fleet), "is_restarted {is_restarted}");
    }
}

//! A season of history: obsolete kinds, other ground, and what crosses a station's uplink.

use cairn_model::alias::Alias;
use cairn_model::fleet::NodeId;
use cairn_model::value::KindId;

use super::harness::*;
use crate::headers::{HeaderInterest, PayloadSource};

/// A site 3 km east of site 0.
const NEAR_SITE: u32 = 3 * SITE_KILOMETRE;

fn create_fleet() -> TestFleet {
    let mut fleet = TestFleet::new();
    set_max_history(&mut fleet, Some(8));
    fleet
}

fn set_max_history(fleet: &mut TestFleet, day_count: Option<i64>) {
    fleet.manifest.model.kinds[usize::from(NOTE.0)].max_history_s =
        day_count.map(|count| (count * DAY_MS / 1000) as f64);
    fleet.publish_manifest((0..ROLES.len() as u16).map(NodeId));
}

/// Archives `day_count` days of `source` at `site`, each with `hole_count` holes between four times as many notes.
fn archive_days(fleet: &mut TestFleet, source: NodeId, site: u32, day_count: i64, hole_count: usize) -> Vec<Alias> {
    let mut aliases = Vec::new();
    fleet.start_stream(source);
    for (day, index) in (0..day_count).rev().flat_map(|day| (0..5 * hole_count).map(move |index| (day, index))) {
        aliases.push(fleet.create_capture(source, if index % 5 == 0 { HOLE } else { NOTE }, site, day * DAY_MS));
    }
    aliases.iter().for_each(|alias| fleet.store_payload(STATION, *alias, PayloadSource::Other));
    aliases
}

fn declare_sites(fleet: &mut TestFleet, sites: &[u32], likely_sites: &[u32]) {
    let [declared_tiles, likely_tiles] =
        [sites, likely_sites].map(|sites| sites.iter().copied().map(get_tile).collect());
    let interest = HeaderInterest { declared_tiles, next_tile_count: 1, likely_tiles, ..HeaderInterest::default() };
    fleet.get_node(ROVER).exchange.set_interest(interest);
}

/// Returns whether the rover has a claim of the last 10 minutes that reaches back as far as each kind needs, and then
/// asserts that it has those headers.
fn passes_check(fleet: &TestFleet, site: u32) -> bool {
    let find_needed_since =
        |kind: KindId| fleet.manifest.model.kinds[usize::from(kind.0)].find_needed_since(None, fleet.now);
    let is_passed = [HOLE, NOTE].into_iter().all(|kind| {
        let needed_since = find_needed_since(kind);
        let found = fleet.nodes[ROVER.index()].find_completeness(&fleet.manifest, site, kind, needed_since);
        found.is_some_and(|found| found.through > fleet.now - 600_000 && !found.lacks_history(needed_since))
    });
    for Capture { entry, .. } in fleet.captures.values().filter(|capture| is_passed && capture.site == site) {
        let is_needed = Some(entry.captured_at) >= find_needed_since(entry.kind);
        assert!(!is_needed || fleet.has_header(ROVER, entry.alias), "the check passes without {entry:?}");
    }
    is_passed
}

/// Returns the headers that the station has sent. Earlier claims are too old to count afterwards.
fn relay_history(fleet: &mut TestFleet, satellite: NodeId, duration_s: u32) -> usize {
    fleet.now += 2 * fleet.manifest.cycle_ms;
    fleet.run_pass(STATION, satellite, duration_s);
    fleet.run_pass(satellite, ROVER, duration_s);
    fleet.traffic[&(STATION, satellite)].header_count
}

#[test]
fn a_table_that_holds_only_the_holes_and_the_recent_notes_passes_the_check() {
    for day_count in [None, Some(8)] {
        let mut fleet = TestFleet::new();
        set_max_history(&mut fleet, day_count);
        // The valley has 2,400 holes, 720 recent notes and 8,880 older ones.
        fleet.set_capacity(ROVER, 5000);
        archive_days(&mut fleet, SCOUT, 0, 120, 20);
        declare_sites(&mut fleet, &[0], &[]);
        relay_history(&mut fleet, SATELLITE, 90);
        assert_eq!(passes_check(&fleet, 0), day_count.is_some());
    }
}

#[test]
fn the_history_of_other_ground_gives_way_whoever_has_captured_it() {
    for (other_source, likely_sites, later_sites) in
        [(SCOUT, [1], [2]), (SATELLITE, [1], [2]), (SCOUT, [5 * SITE_KILOMETRE], [2])]
    {
        let mut fleet = create_fleet();
        fleet.set_capacity(ROVER, 5000);
        archive_days(&mut fleet, SCOUT, 0, 120, 20);
        // It is newer, and the first source has less of it than of the valley.
        for (source, site) in [(other_source, likely_sites[0]), (SECOND_SATELLITE, later_sites[0])] {
            archive_days(&mut fleet, source, site, 20, 40);
        }
        declare_sites(&mut fleet, &[0, later_sites[0]], &likely_sites);
        relay_history(&mut fleet, SATELLITE, 120);
        assert!(passes_check(&fleet, 0), "{other_source:?} at {likely_sites:?}");
        assert!(!passes_check(&fleet, later_sites[0]));

        // The robot drives on.
        declare_sites(&mut fleet, &later_sites, &[0]);
        relay_history(&mut fleet, SATELLITE, 120);
        assert!(passes_check(&fleet, later_sites[0]), "{other_source:?} at {likely_sites:?}");
    }
}

#[test]
fn a_robot_that_stays_deletes_obsolete_notes_and_keeps_its_requests_short() {
    let mut fleet = create_fleet();
    fleet.set_capacity(ROVER, 5000);
    declare_sites(&mut fleet, &[0], &[]);
    for _ in 0..40 {
        fleet.now += DAY_MS;
        archive_days(&mut fleet, SCOUT, 0, 1, 40);
        fleet.run_pass(STATION, ROVER, 30);
        assert!(passes_check(&fleet, 0));
    }
    // 1,600 holes, and 160 notes for each of 9 days before the last pruning, and for the day after it.
    assert_eq!(fleet.get_node(ROVER).headers.len(), 1600 + 10 * 160);
    fleet.restart_node(ROVER);
    declare_sites(&mut fleet, &[0], &[]);
    fleet.run_pass(STATION, ROVER, 30);
    assert!(passes_check(&fleet, 0));
    // Each of the 40 streams takes 17 bytes in each of two requests. Without the obsolete aliases, each of the 1,240 old holes would take another.
    assert!(fleet.traffic[&(ROVER, STATION)].total_bytes < 2000, "{:?}", fleet.traffic[&(ROVER, STATION)]);
    assert_eq!(fleet.traffic[&(STATION, ROVER)].header_count, 0);
}

#[test]
fn a_raised_max_history_s_fails_the_check_until_the_older_notes_have_arrived() {
    let mut fleet = create_fleet();
    archive_days(&mut fleet, SCOUT, 0, 30, 20);
    declare_sites(&mut fleet, &[0], &[]);
    for day_count in [Some(8), Some(20), Some(1), None] {
        let is_lowered = day_count == Some(1);
        set_max_history(&mut fleet, day_count);
        assert_eq!(passes_check(&fleet, 0), is_lowered, "{day_count:?}");
        relay_history(&mut fleet, SATELLITE, 60);
        assert!(passes_check(&fleet, 0), "{day_count:?}");
        let note_count = 80 * day_count.map_or(30, |count| count as usize + 1);
        assert!(
            (note_count - 80..note_count + 80).contains(&(fleet.get_node(ROVER).headers.len() - 600)),
            "{day_count:?}"
        );
    }
}

#[test]
fn history_crosses_the_uplink_once_for_a_robot_that_keeps_it() {
    let mut fleet = create_fleet();
    archive_days(&mut fleet, SCOUT, 0, 120, 20);
    declare_sites(&mut fleet, &[0], &[]);
    assert!(relay_history(&mut fleet, SATELLITE, 60) > 3000);
    // The other satellite gets the four days of the retention, and a block at their start.
    assert!(relay_history(&mut fleet, SECOND_SATELLITE, 60) <= 464);
    assert!(passes_check(&fleet, 0));

    // An old hole that reaches the archive late is not among the robot's holdings.
    let late = fleet.create_capture(SCOUT, HOLE, 0, 50 * DAY_MS);
    fleet.store_payload(STATION, late, PayloadSource::Other);
    assert_eq!(relay_history(&mut fleet, SECOND_SATELLITE, 60), 1);
    assert!(passes_check(&fleet, 0));
}

#[test]
fn a_claim_that_relies_on_holdings_counts_only_while_the_robot_has_them() {
    for erases_table in [false, true] {
        let mut fleet = create_fleet();
        fleet.set_capacity(ROVER, 5000);
        archive_days(&mut fleet, SCOUT, 0, 120, 20);
        declare_sites(&mut fleet, &[0], &[]);
        relay_history(&mut fleet, SATELLITE, 60);
        fleet.now += 2 * fleet.manifest.cycle_ms;
        fleet.run_pass(STATION, SECOND_SATELLITE, 60);
        if erases_table {
            fleet.erase_table(ROVER);
        } else {
            // The table shrinks for a moment, as when unsaved payloads fill the store.
            fleet.get_node(ROVER).exchange.set_spare_bytes(0);
            fleet.run_seconds(20);
            fleet.get_node(ROVER).exchange.set_spare_bytes(u64::MAX);
        }
        declare_sites(&mut fleet, &[0], &[]);
        fleet.run_pass(SECOND_SATELLITE, ROVER, 60);
        assert!(fleet.find_completeness(ROVER, 0, HOLE).is_some() && !passes_check(&fleet, 0));
    }
}

#[test]
fn history_keeps_to_its_rate_delays_no_claim_and_completes_over_several_satellites() {
    let mut fleet = create_fleet();
    archive_days(&mut fleet, SCOUT, 0, 120, 20);
    declare_sites(&mut fleet, &[0], &[]);
    // 60 s carry about a third of the 2,320 old holes.
    fleet.history_rate = Some(1.0);
    fleet.link_bytes = 8000;
    relay_history(&mut fleet, SATELLITE, 60);
    let found = fleet.find_completeness(ROVER, 0, HOLE).unwrap();
    assert!(found.through > fleet.now - 120_000 && found.since <= fleet.now - 4 * DAY_MS, "{found:?}");
    assert!(!passes_check(&fleet, 0));
    assert!(fleet.traffic[&(STATION, SATELLITE)].total_bytes < 100_000, "{:?}", fleet.traffic[&(STATION, SATELLITE)]);
    for satellite in [SECOND_SATELLITE, SATELLITE, SECOND_SATELLITE, SATELLITE, SECOND_SATELLITE] {
        relay_history(&mut fleet, satellite, 60);
    }
    assert!(passes_check(&fleet, 0));
}

/// Archives `count` new holes of the scout at site 0.
fn extend_flood(fleet: &mut TestFleet, count: usize) {
    for _ in 0..count {
        let alias = fleet.create_capture(SCOUT, HOLE, 0, 0);
        fleet.store_payload(STATION, alias, PayloadSource::Upload);
    }
}

#[test]
fn a_flood_that_fills_any_table_fails_no_check_3_km_away() {
    for (full_node, day_count) in [ROVER, SATELLITE, STATION].into_iter().flat_map(|node| [(node, 1), (node, 30)]) {
        let mut fleet = create_fleet();
        fleet.set_capacity(full_node, 4000);
        archive_days(&mut fleet, SECOND_SATELLITE, NEAR_SITE, day_count, 10);
        extend_flood(&mut fleet, 20_000);
        fleet.run_seconds(60);
        declare_sites(&mut fleet, &[0, NEAR_SITE], &[]);
        relay_history(&mut fleet, SATELLITE, 120);
        assert_eq!(
            [0, NEAR_SITE].map(|site| passes_check(&fleet, site)),
            [false, true],
            "{full_node:?}, {day_count} days"
        );
    }
}

#[test]
fn a_flood_that_outruns_the_links_fails_no_check_3_km_away() {
    for header_count in [4000, 1_000_000] {
        let mut fleet = create_fleet();
        fleet.set_capacity(ROVER, header_count);
        archive_days(&mut fleet, SECOND_SATELLITE, NEAR_SITE, 30, 10);
        declare_sites(&mut fleet, &[0, NEAR_SITE], &[]);
        fleet.link_bytes = 6000;
        for (sender, receiver) in [(STATION, SATELLITE), (SATELLITE, ROVER)] {
            fleet.open_link(sender, receiver);
        }
        // The station's store makes one write a second, and needs two for each of these.
        for _ in 0..60 {
            extend_flood(&mut fleet, 1024);
            fleet.run_seconds(4);
        }
        assert_eq!([0, NEAR_SITE].map(|site| passes_check(&fleet, site)), [false, true], "header_count {header_count}");
    }
}

#[test]
fn a_flood_on_the_next_ground_leaves_a_later_intent_its_share() {
    let mut fleet = create_fleet();
    fleet.set_capacity(ROVER, 4000);
    archive_days(&mut fleet, SECOND_SATELLITE, 2, 1, 200);
    extend_flood(&mut fleet, 20_000);
    fleet.run_seconds(60);
    declare_sites(&mut fleet, &[0, 2], &[]);
    relay_history(&mut fleet, SATELLITE, 120);
    assert_eq!([0, 2].map(|site| passes_check(&fleet, site)), [false, true]);
}

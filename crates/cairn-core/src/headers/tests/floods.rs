//! One robot puts observations in a loop (invariant I11).

use cairn_model::alias::Alias;
use cairn_model::fleet::NodeId;

use super::harness::*;
use crate::headers::{HeaderInterest, PayloadSource};

/// Gives the station 20 holes of the rover, and then 20,000 of the scout. Returns the rover's.
fn flood_station(fleet: &mut TestFleet) -> Vec<Alias> {
    let holes = (0..20).map(|_| fleet.capture_observation(ROVER, HOLE, 0)).collect();
    fleet.run_pass(ROVER, STATION, 10);
    for _ in 0..20_000 {
        let alias = fleet.capture_observation(SCOUT, HOLE, 0);
        fleet.store_payload(STATION, alias, PayloadSource::Upload);
    }
    fleet.run_seconds(60);
    holes
}

fn set_retraction(fleet: &mut TestFleet, is_retracted: bool) {
    fleet.manifest.retractions.periods = Vec::from_iter(is_retracted.then_some((SCOUT, START..fleet.now)));
}

fn iter_nodes() -> impl Iterator<Item = NodeId> {
    (0..ROLES.len() as u16).map(NodeId)
}

#[test]
fn a_flood_does_not_delay_the_older_headers_of_another_source() {
    let mut fleet = TestFleet::new();
    let holes = flood_station(&mut fleet);
    fleet.run_pass(STATION, SATELLITE, 4);
    assert!(fleet.get_node(SATELLITE).headers.len() < 2000);
    assert!(holes.iter().all(|alias| fleet.has_header(SATELLITE, *alias)));
}

#[test]
fn a_full_table_deletes_only_the_flood_and_names_its_source() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(SATELLITE, 4000);
    let holes = flood_station(&mut fleet);
    fleet.run_pass(STATION, SATELLITE, 120);
    assert!(holes.iter().all(|alias| fleet.has_header(SATELLITE, *alias)));
    assert!(fleet.traffic[&(STATION, SATELLITE)].header_count < 8000, "{:?}", fleet.traffic[&(STATION, SATELLITE)]);
    assert_eq!(fleet.get_node(SATELLITE).exchange.find_crowding_source(), Some(SCOUT));

    // The flood's limit does not exclude older headers of other sources.
    fleet.get_node(ROVER).clock_offset_ms = -DAY_MS;
    let late: Vec<_> = (0..200).map(|_| fleet.capture_observation(ROVER, HOLE, 0)).collect();
    fleet.get_node(ROVER).clock_offset_ms = 0;
    fleet.run_pass(ROVER, SATELLITE, 60);
    assert!(late.iter().all(|alias| fleet.has_header(SATELLITE, *alias)));
}

#[test]
fn a_retraction_frees_the_table_and_restores_the_claim_and_its_undoing_withdraws_that_claim() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(ROVER, 4000);
    fleet.set_interest(ROVER, 0, Some(0));
    flood_station(&mut fleet);
    fleet.run_pass(STATION, ROVER, 120);
    assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));

    set_retraction(&mut fleet, true);
    fleet.publish_manifest(iter_nodes());
    fleet.run_pass(STATION, ROVER, 20);
    assert_eq!(fleet.get_node(STATION).headers.len(), 20);
    let (retracted, others): (Vec<_>, Vec<_>) =
        fleet.get_node(ROVER).headers.iter().copied().partition(|alias| alias.stream.source() == SCOUT);
    assert!(others.len() == 20 && retracted.len() <= 4000 / 32, "{} and {} headers", others.len(), retracted.len());
    assert_eq!(fleet.get_node(ROVER).exchange.find_crowding_source(), None);
    assert!(!fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));

    // The rover reads the undoing at a restart, and the station does not have it yet.
    set_retraction(&mut fleet, false);
    fleet.set_capacity(ROVER, 100_000);
    fleet.set_interest(ROVER, 0, Some(0));
    fleet.run_pass(STATION, ROVER, 20);
    assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);
    fleet.publish_manifest(iter_nodes());
    fleet.run_pass(STATION, ROVER, 120);
    assert_eq!(fleet.get_node(ROVER).headers.len(), 20_020);
    assert!(fleet.find_completeness(ROVER, 0, HOLE).is_some());
}

#[test]
fn old_captures_that_keep_arriving_do_not_withhold_the_history_of_a_declared_area() {
    let mut fleet = TestFleet::new();
    fleet.get_node(SCOUT).clock_offset_ms = -30 * DAY_MS;
    fleet.set_interest(ROVER, 0, Some(0));
    fleet.open_link(STATION, ROVER);
    let mut holes = Vec::new();
    for index in 0..40 {
        holes.push(fleet.capture_observation(SCOUT, HOLE, index as u32 % 2));
        fleet.store_payload(STATION, holes[index], PayloadSource::Other);
        fleet.run_seconds(1);
    }
    assert!(holes[..30].iter().step_by(2).all(|alias| fleet.has_header(ROVER, *alias)));
    assert!(!fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));
}

#[test]
fn a_full_satellite_does_not_fetch_the_history_that_it_has_deleted() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(SATELLITE, 2000);
    fleet.set_interest(ROVER, 0, Some(0));
    flood_station(&mut fleet);
    fleet.run_pass(STATION, SATELLITE, 120);
    assert!(fleet.traffic[&(STATION, SATELLITE)].header_count < 4000, "{:?}", fleet.traffic[&(STATION, SATELLITE)]);
}

/// Returns how many headers of a flood a robot with space for `header_count` stores, and deletes in its next write.
/// A watch between the two writes reports them as new, and the next one as removed.
fn count_transient_headers(header_count: u64) -> usize {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(ROVER, header_count);
    fleet.set_interest(ROVER, 0, Some(0));
    flood_station(&mut fleet);
    fleet.open_link(STATION, ROVER);
    let mut tables = [(); 3].map(|()| fleet.get_node(ROVER).headers.clone());
    let mut transient_count = 0;
    for _ in 0..60 {
        fleet.run_seconds(1);
        tables.rotate_left(1);
        tables[2] = fleet.get_node(ROVER).headers.clone();
        transient_count += tables[1].difference(&tables[0]).filter(|alias| !tables[2].contains(alias)).count();
    }
    assert!(tables[2].len() > 1000, "{} headers have arrived", tables[2].len());
    transient_count
}

#[test]
fn a_full_table_stores_no_header_that_its_next_write_deletes() {
    assert_eq!(count_transient_headers(100_000), 0);
    assert_eq!(count_transient_headers(4000), 0, "headers were stored and deleted at once");
}

#[test]
fn a_table_of_any_size_takes_no_more_of_a_flood_than_it_keeps_and_then_has_a_claim() {
    for header_count in [2000, 2500, 3300, 7000, 12_000] {
        let mut fleet = TestFleet::new();
        fleet.set_capacity(ROVER, header_count);
        fleet.set_interest(ROVER, 0, Some(0));
        flood_station(&mut fleet);
        fleet.run_pass(STATION, ROVER, 120);
        let (received_count, kept_count) =
            (fleet.traffic[&(STATION, ROVER)].header_count, fleet.get_node(ROVER).headers.len());
        assert!(received_count < kept_count + 20, "{received_count} received, and {kept_count} kept");
        assert!(kept_count as u64 > header_count * 3 / 4, "{kept_count} kept of {header_count}");
        assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));
    }
}

#[test]
fn a_full_table_deletes_its_oldest_headers_for_newer_ones() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(ROVER, 4000);
    fleet.set_interest(ROVER, 0, Some(0));
    flood_station(&mut fleet);
    for _ in 0..8 {
        let newer = Vec::from_iter((0..500).map(|_| fleet.capture_observation(SCOUT, HOLE, 0)));
        newer.iter().for_each(|alias| fleet.store_payload(STATION, *alias, PayloadSource::Upload));
        let stored_at = fleet.now;
        fleet.run_pass(STATION, ROVER, 60);
        assert!(newer.iter().all(|alias| fleet.has_header(ROVER, *alias)));
        assert!(fleet.get_node(ROVER).headers.len() < 4000);
        assert!(fleet.find_completeness(ROVER, 0, HOLE).unwrap().through >= stored_at);
    }
}

#[test]
fn a_change_of_intents_fetches_trimmed_headers_only_if_it_frees_space() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(ROVER, 4000);
    let older = Vec::from_iter((0..128).map(|_| fleet.capture_observation(SCOUT, HOLE, 5)));
    older.iter().for_each(|alias| fleet.store_payload(STATION, *alias, PayloadSource::Upload));
    flood_station(&mut fleet);
    let mut count_downloads = |sites: &[u32]| {
        let declared_tiles = sites.iter().copied().map(get_tile).collect();
        fleet.get_node(ROVER).exchange.set_interest(HeaderInterest { declared_tiles, ..HeaderInterest::default() });
        fleet.run_pass(STATION, ROVER, 120);
        fleet.traffic[&(STATION, ROVER)].header_count
    };
    assert!(count_downloads(&[0]) > 3000);
    assert_eq!([&[0, 1][..], &[0, 2], &[0]].map(&mut count_downloads), [0; 3]);
    assert_eq!(count_downloads(&[5]), older.len());
}

#[test]
fn the_limit_of_a_replaced_intent_declines_nothing_for_the_next_one() {
    // The replaced intent's ground leaves the scope, or stays in the forecast.
    for predicted_sites in [&[][..], &[1]] {
        let mut fleet = TestFleet::new();
        fleet.set_capacity(ROVER, 4000);
        let mut archive_holes = |source, site, count| {
            let holes = Vec::from_iter((0..count).map(|_| fleet.create_capture(source, HOLE, site, 0)));
            holes.iter().for_each(|alias| fleet.store_payload(STATION, *alias, PayloadSource::Upload));
            holes
        };
        let older = archive_holes(SCOUT, 2, 64);
        archive_holes(SCOUT, 1, 2000);
        iter_nodes().filter(|source| *source != SCOUT).for_each(|source| _ = archive_holes(source, 0, 500));
        let mut lacks_history = |declared_sites: &[u32], predicted_sites: &[u32]| {
            let [declared_tiles, predicted_tiles] =
                [declared_sites, predicted_sites].map(|sites| sites.iter().copied().map(get_tile).collect());
            let interest = HeaderInterest { declared_tiles, predicted_tiles, ..HeaderInterest::default() };
            fleet.get_node(ROVER).exchange.set_interest(interest);
            fleet.run_pass(STATION, ROVER, 120);
            let site = declared_sites[declared_sites.len() - 1];
            fleet.find_completeness(ROVER, site, HOLE).unwrap().lacks_history(None)
        };
        assert_eq!([lacks_history(&[0], &[]), lacks_history(&[0, 1], &[])], [false, true]);
        assert!(!lacks_history(&[0, 2], predicted_sites), "predicted_sites {predicted_sites:?}");
        assert!(older.iter().all(|alias| fleet.has_header(ROVER, *alias)));
    }
}

#[test]
fn a_restart_costs_a_nearly_full_table_no_history() {
    let mut fleet = TestFleet::new();
    fleet.set_capacity(ROVER, 4000);
    // The table ends between 7/8 and 15/16 full, and the oldest headers are those of the second site.
    for (site, count, age_ms) in [(1, 2000, 0), (2, 1560, DAY_MS)] {
        let holes = Vec::from_iter((0..count).map(|_| fleet.create_capture(SCOUT, HOLE, site, age_ms)));
        holes.iter().for_each(|alias| fleet.store_payload(STATION, *alias, PayloadSource::Upload));
        fleet.start_stream(SCOUT);
        fleet.set_interest(ROVER, site, Some(site));
        fleet.run_pass(STATION, ROVER, 120);
    }
    assert_eq!(fleet.get_node(ROVER).headers.len(), 3560);
    assert!(!fleet.find_completeness(ROVER, 2, HOLE).unwrap().lacks_history(None));
    fleet.restart_node(ROVER);
    fleet.get_node(ROVER).exchange.set_spare_bytes(u64::MAX);
    fleet.run_seconds(10);
    assert!(!fleet.find_completeness(ROVER, 2, HOLE).unwrap().lacks_history(None), "the restart has raised `since`");
}

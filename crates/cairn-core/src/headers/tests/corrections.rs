//! A correction may be of any kind, so a claim about one kind also depends on the corrections of the others.

use cairn_model::alias::Alias;
use cairn_model::zone::Zone;

use super::harness::*;
use crate::headers::PayloadSource;

/// Gives the station a correction at site 0, of the kind with the shortest `max_age_s`.
fn archive_correction(fleet: &mut TestFleet, age_ms: i64) -> Alias {
    let alias = fleet.create_capture(SCOUT, NOTE, 0, age_ms);
    let zone = Zone::for_correction(get_position(0), 0.0, fleet.manifest.model.resolution);
    let entry = &mut fleet.captures.get_mut(&alias).unwrap().entry;
    (entry.zone, entry.is_correction) = (zone, true);
    fleet.store_payload(STATION, alias, PayloadSource::Upload);
    alias
}

/// Checks that the rover's claim about holes excludes each of `corrections` that it lacks. Returns their number.
#[track_caller]
fn count_excluded(fleet: &TestFleet, corrections: &[Alias]) -> usize {
    let found = fleet.find_completeness(ROVER, 0, HOLE).unwrap();
    let lacking = Vec::from_iter(corrections.iter().filter(|alias| !fleet.has_header(ROVER, **alias)));
    let covered = lacking.iter().find(|alias| fleet.captures[alias].entry.captured_at > found.since);
    assert_eq!(covered, None, "{found:?} covers a correction that the rover lacks");
    lacking.len()
}

#[test]
fn a_correction_travels_for_as_long_as_a_header_of_any_kind() {
    for (age_ms, excluded_count) in [(2 * DAY_MS, 0), (30 * DAY_MS, 1)] {
        let mut fleet = TestFleet::new();
        let correction = archive_correction(&mut fleet, age_ms);
        fleet.run_pass(STATION, ROVER, 20);
        assert_eq!(count_excluded(&fleet, &[correction]), excluded_count);
    }
}

#[test]
fn a_deleted_or_declined_correction_limits_the_claims_of_every_kind_until_it_returns() {
    let mut fleet = TestFleet::new();
    fleet.set_interest(ROVER, 0, Some(0));
    let corrections = Vec::from_iter((0..3000).map(|_| archive_correction(&mut fleet, 0)));
    fleet.run_pass(STATION, ROVER, 40);
    assert_eq!(count_excluded(&fleet, &corrections), 0);

    fleet.set_capacity(ROVER, 500);
    fleet.set_interest(ROVER, 0, Some(0));
    fleet.get_node(ROVER).exchange.set_spare_bytes(u64::MAX);
    fleet.run_seconds(10);
    assert!(count_excluded(&fleet, &corrections) > 2500);
    fleet.run_pass(STATION, ROVER, 40);
    assert!(count_excluded(&fleet, &corrections) > 2500);

    // The operator retracts all but one that the rover has deleted.
    let valid_at = fleet.captures[&corrections[1000]].entry.captured_at;
    fleet.manifest.retractions.periods = vec![(SCOUT, START..valid_at), (SCOUT, valid_at + 1..fleet.now)];
    fleet.publish_manifest([STATION, ROVER]);
    fleet.run_seconds(10);
    assert_eq!(count_excluded(&fleet, &corrections[1000..=1000]), 1);
    fleet.run_pass(STATION, ROVER, 40);
    assert!(fleet.has_header(ROVER, corrections[1000]));
    assert!(!fleet.find_completeness(ROVER, 0, HOLE).unwrap().lacks_history(None));
}

//! Scenarios of the fault search that break a promise in few runs. The README's "Known issues" describes each that is
//! expected to fail.

use std::path::Path;

use cairn_testbed::check::{RESIDUAL_DEADLINE_RULE, ROUTED_LOSS_RULE};
use cairn_testbed::scenario::Scenario;
use cairn_testbed::search::{Trial, Violation};
use rayon::prelude::*;

/// Returns a violation of `rule` in the scenarios of `group`. Only a few runs have one, and any change of the core changes
/// which, so this searches the run seeds of each scenario.
fn find_violation(group: &str, rule: &str) -> Option<Violation> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/open_failures").join(group);
    let mut runs = Vec::new();
    for directory in root.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let original_seed: u64 = directory.file_name().unwrap().to_str().unwrap().parse().unwrap();
        runs.extend((1..=20).chain([original_seed]).map(|seed| (directory.clone(), seed)));
    }
    runs.par_iter().with_max_len(1).find_map_any(|(directory, seed)| {
        let violations = Trial { seed: *seed, scenario: Scenario::load(directory).unwrap() }.find_violations(None);
        violations.into_iter().find(|violation| violation.rule == rule)
    })
}

#[test]
#[should_panic(expected = "observations are late although a route had room")]
fn observations_take_a_route_that_has_room_through_full_small_stores() {
    let violation = find_violation("late-relays", RESIDUAL_DEADLINE_RULE);
    assert!(violation.is_none(), "observations are late although a route had room: {violation:?}");
}

#[test]
#[should_panic(expected = "observations are late without terrestrial links")]
fn observations_reach_every_station_in_time_without_terrestrial_links() {
    let violation = find_violation("no-terrestrial-links", RESIDUAL_DEADLINE_RULE);
    assert!(violation.is_none(), "observations are late without terrestrial links: {violation:?}");
}

#[test]
#[should_panic(expected = "large observations are never saved")]
fn large_observations_cross_a_satellite_that_has_space_for_only_one() {
    let violation = find_violation("large-payloads", "custody never released");
    assert!(violation.is_none(), "large observations are never saved: {violation:?}");
}

#[test]
#[should_panic(expected = "a running station lacks saved observations")]
fn saved_observations_reach_every_running_station_after_permanent_faults() {
    let violation = find_violation("unreplicated", "not at every station");
    assert!(violation.is_none(), "a running station lacks saved observations: {violation:?}");
}

#[test]
#[should_panic(expected = "a lower priority overtakes a payload")]
fn beam_sends_payloads_in_order_of_priority() {
    let violation = find_violation("beam-order", "sent out of order on the beam");
    assert!(violation.is_none(), "a lower priority overtakes a payload: {violation:?}");
}

#[test]
#[should_panic(expected = "a pass exceeds its volume")]
fn multicasts_stay_within_the_volume_of_a_pass() {
    let violation = find_violation("contact-volume", "wire bytes above contact capacity");
    assert!(violation.is_none(), "a pass exceeds its volume: {violation:?}");
}

/// A route could reach station-2 at 3,596 s and leave it at 12,593 s, but that station is wiped at 5,172 s.
#[test]
fn checker_reports_no_route_from_a_wiped_copy() {
    let violation = find_violation("wiped-holders", ROUTED_LOSS_RULE);
    assert!(violation.is_none(), "the checker reports a route: {violation:?}");
}

/// The selection of scans by footprint cures these scenarios. Why the placement omits their scan is unknown.
#[test]
fn intent_is_served_after_permanent_faults() {
    let violation = find_violation("starved-intents", "intent starved while the archive could serve it");
    assert!(violation.is_none(), "an intent is starved: {violation:?}");
}

#[test]
fn download_starts_within_20_seconds_on_a_half_duplex_link_at_3_percent_of_its_rate() {
    let violation = find_violation("late-first-payloads", "first payload after 20 s");
    assert!(violation.is_none(), "a download starts late: {violation:?}");
}

//! Scenarios of the fault search that break a promise in few runs. The README's "Known issues" describes each that is
//! expected to fail. Such a test accepts only a violation that looks like its bug, and that the same run lacks without the
//! bug's trigger.

use std::path::Path;

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::check::{RESIDUAL_DEADLINE_RULE, ROUTED_LOSS_RULE};
use cairn_testbed::scenario::{ContactRow, FaultKind, Scenario};
use cairn_testbed::search::{STALLED_STATION_RULE, Trial, Violation};
use rayon::prelude::*;

use crate::fixture::build_contact;

/// The fault search gives a small store less than this, and any other far more.
const SMALL_STORE_BYTES: u64 = 50_000_000;

/// Returns a violation of `rule` in the scenarios of `group` for which `is_selected` holds. Only a few runs have one, and any
/// change of the core changes which, so this searches the run seeds of each scenario.
fn search_runs(group: &str, rule: &str, is_selected: impl Fn(&Trial, &Violation) -> bool + Sync) -> Option<Violation> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/open_failures").join(group);
    let mut runs = Vec::new();
    for directory in root.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let original_seed: u64 = directory.file_name().unwrap().to_str().unwrap().parse().unwrap();
        runs.extend((1..=20).chain([original_seed]).map(|seed| (directory.clone(), seed)));
    }
    runs.par_iter().with_max_len(1).find_map_any(|(directory, seed)| {
        let trial = Trial { seed: *seed, scenario: Scenario::load(directory).unwrap() };
        trial
            .find_violations(None)
            .into_iter()
            .find(|violation| violation.rule == rule && is_selected(&trial, violation))
    })
}

fn find_violation(group: &str, rule: &str) -> Option<Violation> {
    search_runs(group, rule, |_, _| true)
}

/// Returns a violation of `rule` whose example `matches_bug`, in a run that keeps the rule after `remove_trigger`.
fn find_bug(
    group: &str,
    rule: &str,
    matches_bug: fn(&Scenario, &str) -> bool,
    remove_trigger: fn(&mut Scenario),
) -> Option<Violation> {
    search_runs(group, rule, |trial, violation| {
        let mut control = Trial { seed: trial.seed, scenario: trial.scenario.clone() };
        remove_trigger(&mut control.scenario);
        matches_bug(&trial.scenario, &violation.example)
            && control.find_violations(None).iter().all(|violation| violation.rule != rule)
    })
}

/// Returns the number that follows `label` in `example`.
fn parse_number(example: &str, label: &str) -> f64 {
    let (_, rest) = example.split_once(label).unwrap_or_else(|| panic!("{example:?} lacks {label:?}"));
    rest.split([' ', ',', ':']).next().unwrap().parse().unwrap()
}

/// Returns by how many cycles an observation missed its deadline: infinitely many if it never arrived.
fn compute_late_cycles(scenario: &Scenario, example: &str) -> f64 {
    (parse_number(example, "stored_s ") - parse_number(example, "due at ")) / scenario.settings.cycle_s
}

fn enlarge_stores(scenario: &mut Scenario) {
    scenario.nodes.iter_mut().for_each(|node| node.storage_bytes = node.storage_bytes.max(1 << 38));
}

fn connect_stations(scenario: &mut Scenario) {
    let stations = Vec::from_iter(scenario.iter_role(Role::Station));
    let is_station = |node: NodeId| stations.contains(&node);
    scenario.contacts.retain(|contact| !(is_station(contact.node_a) && is_station(contact.node_b)));
    let build_link = |pair: &[NodeId]| build_contact(0.0..scenario.settings.duration_s, pair[0], pair[1], 100_000_000);
    let links: Vec<ContactRow> = stations.windows(2).map(build_link).collect();
    scenario.contacts.splice(..0, links);
}

#[test]
#[should_panic(expected = "observations are late although a route had room")]
fn observations_take_a_route_that_has_room_through_full_small_stores() {
    let matches_bug = |scenario: &Scenario, example: &str| {
        let mut small_nodes = scenario.nodes.iter().filter(|node| node.storage_bytes < SMALL_STORE_BYTES);
        small_nodes.any(|node| example.contains(&format!("{} at", node.name)))
            && compute_late_cycles(scenario, example) < 5.0
    };
    let violation = find_bug("late-relays", RESIDUAL_DEADLINE_RULE, matches_bug, enlarge_stores);
    assert!(violation.is_none(), "observations are late although a route had room: {violation:?}");
}

#[test]
#[should_panic(expected = "observations are late without terrestrial links")]
fn observations_reach_every_station_in_time_without_terrestrial_links() {
    let matches_bug = |scenario: &Scenario, example: &str| compute_late_cycles(scenario, example) < 1.0;
    let violation = find_bug("no-terrestrial-links", RESIDUAL_DEADLINE_RULE, matches_bug, connect_stations);
    assert!(violation.is_none(), "observations are late without terrestrial links: {violation:?}");
}

#[test]
#[should_panic(expected = "large observations are never saved")]
fn large_observations_cross_a_satellite_that_has_space_for_only_one() {
    let matches_bug = |scenario: &Scenario, example: &str| {
        let size_bytes = scenario.observations[parse_number(example, "observation ") as usize].size_bytes;
        size_bytes > 10_000_000 && parse_number(example, ", of ") == 1.0
    };
    let violation = find_bug("large-payloads", "custody never released", matches_bug, enlarge_stores);
    assert!(violation.is_none(), "large observations are never saved: {violation:?}");
}

#[test]
#[should_panic(expected = "a running station lacks saved observations")]
fn saved_observations_reach_every_running_station_after_permanent_faults() {
    let matches_bug = |_: &Scenario, example: &str| parse_number(example, ", of ") <= 5.0;
    let repair_reads = |scenario: &mut Scenario| scenario.faults.retain(|fault| fault.kind != FaultKind::ReadError);
    let violation = find_bug("unreplicated", "not at every station", matches_bug, repair_reads);
    assert!(violation.is_none(), "a running station lacks saved observations: {violation:?}");
}

#[test]
#[should_panic(expected = "a lower priority overtakes a payload")]
fn beam_sends_payloads_in_order_of_priority() {
    let matches_bug = |_: &Scenario, example: &str| parse_number(example, "overtaken for ") < 4.0;
    let widen_beams = |scenario: &mut Scenario| scenario.beams.values_mut().for_each(|beam| beam.down_bps *= 10);
    let violation = find_bug("beam-order", "sent out of order on the beam", matches_bug, widen_beams);
    assert!(violation.is_none(), "a lower priority overtakes a payload: {violation:?}");
}

#[test]
#[should_panic(expected = "a pass exceeds its volume")]
fn multicasts_stay_within_the_volume_of_a_pass() {
    let matches_bug = |scenario: &Scenario, example: &str| {
        let contact = &scenario.contacts[parse_number(example, "contact ") as usize];
        scenario.beams.get(&contact.node_b).is_some_and(|beam| beam.is_multicast) && parse_number(example, ": ") < 1.03
    };
    let use_unicast = |scenario: &mut Scenario| scenario.beams.values_mut().for_each(|beam| beam.is_multicast = false);
    let violation = find_bug("contact-volume", "wire bytes above contact capacity", matches_bug, use_unicast);
    assert!(violation.is_none(), "a pass exceeds its volume: {violation:?}");
}

/// The only station that the robot's satellite meets is revoked, and a crosslink leads to the others.
#[test]
#[should_panic(expected = "an intent is starved behind a crosslink")]
fn intent_is_served_through_a_satellite_that_reaches_stations_only_over_a_crosslink() {
    let matches_bug = |_: &Scenario, example: &str| example.contains("of robot-1");
    let rule = "intent starved while the archive could serve it";
    let violation = find_bug("behind-a-crosslink", rule, matches_bug, |scenario| scenario.faults.clear());
    assert!(violation.is_none(), "an intent is starved behind a crosslink: {violation:?}");
}

/// The station finds the payload corrupt when it sends it, and has it again 2 s later.
#[test]
#[should_panic(expected = "a repaired payload is not sent")]
fn station_sends_a_repaired_payload_in_the_pass_in_which_it_found_it_corrupt() {
    let matches_bug = |_: &Scenario, example: &str| example.contains("from station-0 to robot-1");
    let violation =
        find_bug("repaired-payload", "first payload after 20 s", matches_bug, |scenario| scenario.faults.clear());
    assert!(violation.is_none(), "a repaired payload is not sent: {violation:?}");
}

/// The stations have no terrestrial link, and the satellite that meets both restarts after each pass.
#[test]
fn stations_claim_through_a_satellite_that_restarts_between_its_passes() {
    let violation = find_violation("restarting-satellite", STALLED_STATION_RULE);
    assert!(violation.is_none(), "claims never begin: {violation:?}");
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

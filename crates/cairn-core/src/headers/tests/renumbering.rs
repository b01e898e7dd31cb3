//! Manifests in which one index means different kinds.

use cairn_model::fleet::NodeId;

use super::harness::*;
use crate::headers::PayloadSource;

/// Exchanges the indexes of [`HOLE`] and [`NOTE`] in the manifest and in the captures.
fn swap_kinds(fleet: &mut TestFleet) {
    fleet.manifest.model.kinds.swap(HOLE.0.into(), NOTE.0.into());
    for capture in fleet.captures.values_mut() {
        capture.entry.kind = if capture.entry.kind == HOLE { NOTE } else { HOLE };
    }
}

/// With `is_at_start`, the node stops before it has written anything under the new manifest.
fn apply_manifest(fleet: &mut TestFleet, node: NodeId, is_at_start: bool) {
    fleet.publish_manifest([node]);
    if is_at_start {
        fleet.restart_node(node);
    }
}

#[test]
fn claims_end_when_the_kinds_are_renumbered() {
    for is_at_start in [false, true] {
        let mut fleet = TestFleet::new();
        fleet.run_pass(STATION, SATELLITE, 10);
        fleet.run_pass(SATELLITE, ROVER, 10);
        assert!(fleet.find_completeness(ROVER, 0, HOLE).is_some());
        swap_kinds(&mut fleet);
        [ROVER, SATELLITE].into_iter().for_each(|node| apply_manifest(&mut fleet, node, is_at_start));
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);
        fleet.set_interest(ROVER, 0, None);
        fleet.run_pass(SATELLITE, ROVER, 10);
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE), None);
    }
}

#[test]
fn nodes_that_number_the_kinds_differently_exchange_nothing_until_they_agree() {
    let mut fleet = TestFleet::new();
    swap_kinds(&mut fleet);
    for (node, expected) in [(ROVER, false), (STATION, true)] {
        fleet.publish_manifest([node]);
        fleet.run_pass(STATION, ROVER, 20);
        assert_eq!(fleet.find_completeness(ROVER, 0, HOLE).is_some(), expected);
    }
}

#[test]
fn station_does_not_skip_a_header_by_the_age_limit_of_the_kind_that_has_taken_its_index() {
    for is_at_start in [false, true] {
        let mut fleet = TestFleet::new();
        let hole = fleet.create_capture(SCOUT, HOLE, 0, 2 * DAY_MS);
        fleet.store_payload(STATION, hole, PayloadSource::Upload);
        fleet.run_seconds(10);
        swap_kinds(&mut fleet);
        apply_manifest(&mut fleet, STATION, is_at_start);
        fleet.publish_manifest([ROVER]);
        fleet.run_pass(STATION, ROVER, 30);
        assert!(fleet.has_header(ROVER, hole) && fleet.find_completeness(ROVER, 0, NOTE).is_some());
    }
}

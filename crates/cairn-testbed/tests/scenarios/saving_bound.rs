//! The bound on the tail saved share, against maximum flows that are small enough to compute by hand.

use cairn_model::fleet::NodeId;
use cairn_testbed::scenario::{ContactRow, NodeRow, Observation, SavingBound, Scenario};

use crate::fixture::*;

const SCOUT_PASS: &str = "100,200,scout,relay,1000000,1000000,full,5,0.01";
/// What `SCOUT_PASS` carries in one second, net of IP and UDP headers and of loss.
const PASS_BYTES_PER_S: f64 = 125_000.0 * 1472.0 / 1500.0 * 0.99;
const OFFERED_BYTES: u32 = 50_000_000;

/// Returns the fixture with one capture of `OFFERED_BYTES`, by `scout` at `captured_s`.
fn build_scenario(captured_s: f64, edits: &[Edit<'_>]) -> Scenario {
    let mut scenario = load_scenario(edits).unwrap();
    scenario.observations =
        vec![Observation { time_s: captured_s, size_bytes: OFFERED_BYTES, ..scenario.observations[0] }];
    scenario
}

#[track_caller]
fn assert_air_time(captured_s: f64, edits: &[Edit<'_>], expected_s: f64) {
    let share = SavingBound::compute(&build_scenario(captured_s, edits)).tail_saved_share;
    let air_time_s = share * f64::from(OFFERED_BYTES) / PASS_BYTES_PER_S;
    assert!((air_time_s - expected_s).abs() < 0.001, "{air_time_s} s is not {expected_s} s with {edits:?}");
}

#[test]
fn only_the_air_time_that_worked_after_the_capture_counts() {
    assert_air_time(0.0, &[], 100.0);
    assert_air_time(180.0, &[], 20.0);
    assert_air_time(240.0, &[], 0.0);
    assert_air_time(0.0, &[add_fault("150,160,link_down,scout,,")], 90.0);
    assert_air_time(0.0, &[add_fault("150,190,link_slow,scout,,0.5")], 80.0);
}

#[test]
fn satellite_must_reach_a_station_before_the_run_ends() {
    let outage = add_fault("300,400,link_down,north,,");
    assert_air_time(0.0, &[outage], 100.0);
    assert_air_time(0.0, &[outage, add_fault("900,,link_down,island,,")], 0.0);
}

#[test]
fn carrier_is_limited_by_its_whole_half_duplex_encounter_and_by_its_later_passes() {
    let encounter = ("contacts.csv", SCOUT_PASS, "100,150,rover,scout,1000000,1000000,half,5,0.01");
    assert_air_time(0.0, &[encounter], 50.0);
    assert_air_time(0.0, &[encounter, add_fault("630,700,link_down,rover,,")], 30.0 / 0.99);
    let late_encounter = ("contacts.csv", "900,950.5", "720,800,rover,scout,1000000,1000000,half,5,0\n900,950.5");
    assert_air_time(0.0, &[late_encounter, add_fault("0,,link_down,scout,relay,")], 0.0);
}

#[test]
fn shared_carrier_counts_once_and_serves_the_robot_that_offers_less() {
    // Of 40 robots, `scout` and the first added one reach only `rover`. The others have a link to `north`.
    let mut scenario = build_scenario(0.0, &[("contacts.csv", "200,scout,relay", "500,scout,rover")]);
    let (capture, encounter) = (scenario.observations[0], scenario.contacts[SCOUT_RELAY as usize]);
    for index in 0..39 {
        let robot = NodeId(scenario.nodes.len() as u16);
        scenario.nodes.push(NodeRow { name: format!("robot-{index}"), ..scenario.nodes[SCOUT.index()].clone() });
        scenario.observations.push(Observation { robot, size_bytes: 5_000_000, ..capture });
        scenario.contacts.push(ContactRow {
            node_a: robot,
            node_b: if index == 0 { ROVER } else { NORTH },
            ..encounter
        });
    }
    let bound = SavingBound::compute(&scenario);
    let scout_share = (100.0 * PASS_BYTES_PER_S / 0.99 - 5e6) / f64::from(OFFERED_BYTES);
    assert_eq!(bound.saved_shares.keys().collect::<Vec<_>>(), ["robot-0", "scout"]);
    assert!((bound.tail_saved_share - (1.0 + scout_share) / 2.0).abs() < 1e-6, "{bound:?}");
}

#[test]
fn bound_is_undefined_if_no_running_robot_captures() {
    let scenario = build_scenario(10.0, &[add_fault("0,20,kill,scout,,")]);
    assert!(SavingBound::compute(&scenario).tail_saved_share.is_nan());
}

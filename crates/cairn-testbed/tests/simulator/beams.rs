//! Rovers that share the satellite's beam in one pass, from 600 to 700 s. All of them expect to enter the scout's area.

mod multicast;

use cairn_core::config::{Policy, Tuning};
use cairn_model::fleet::{Area, NodeId};
use cairn_model::plan::Beam;
use cairn_testbed::run::LinkRow;
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Notice, Scenario, Visit};
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};
use geo::Rect;

use crate::fixture::*;

const PASS_S: f64 = 100.0;

fn get_rover(index: usize) -> NodeId {
    NodeId(SOUTH.0 + 1 + index as u16)
}

/// Adds one rover for each of the `probabilities` of its entry. The satellite has 60 payloads of `size_bytes` for each.
fn build_crowd(probabilities: &[f64], size_bytes: u32, beam: Beam) -> Scenario {
    let mut scenario = build_scenario(60, size_bytes);
    scenario.settings.duration_s = 1000.0;
    scenario.contacts.truncate(DOWNLOAD + 1);
    scenario.contacts[UPLOAD].rate_ab_bps = 20_000_000;
    let (pass, visit) = (scenario.contacts.remove(DOWNLOAD), scenario.visits.remove(0));
    for (index, probability) in probabilities.iter().enumerate() {
        let robot = get_rover(index);
        scenario.nodes.push(NodeRow { name: format!("rover-{index}"), ..scenario.nodes[ROVER.index()].clone() });
        scenario.contacts.push(ContactRow { node_a: robot, loss: 0.005, ..pass });
        let notice = visit.notice.map(|notice| Notice { probability: Some(*probability), ..notice });
        scenario.visits.push(Visit { robot, notice, ..visit });
    }
    scenario.beams.insert(SATELLITE, beam);
    scenario
}

fn create_unicast_beam(down_bps: u64) -> Beam {
    Beam { down_bps, is_multicast: false }
}

/// Gives the western 30 payloads to area 0, and the others to area 1.
fn split_area(scenario: &mut Scenario) {
    let create_area = |(name, west, east): (&str, f64, f64)| {
        Area::new(name.into(), Rect::new((west, 70.0), (east, 70.05)).to_polygon().into(), RESOLUTION)
    };
    scenario.areas = [("west", 20.0, 20.066), ("east", 20.066, 20.14)].map(create_area).into();
}

fn list_downlinks(simulation: &Simulation, rover_count: usize) -> Vec<LinkRow> {
    (0..rover_count).map(|index| get_link(simulation, DOWNLOAD + index, SATELLITE)).collect()
}

/// Returns the payload bytes that the first `rover_count` rovers have received, as a share of the beam's capacity in their pass.
fn compute_payload_share(scenario: &Scenario, simulation: &Simulation, rover_count: usize) -> f64 {
    let payload_bytes: u64 = list_downlinks(simulation, rover_count).iter().map(|link| link.new_payload_bytes).sum();
    payload_bytes as f64 / (scenario.beams[&SATELLITE].down_bps as f64 / 8.0 * PASS_S)
}

#[test]
fn every_first_payload_starts_at_once_when_180_passes_open_together() {
    // Whole first payloads would take the beam for three minutes.
    let probabilities = Vec::from_iter((1..=180).map(|index| f64::from(index) / 200.0));
    let scenario = build_crowd(&probabilities, 1_000_000, create_unicast_beam(8_200_000));
    let simulation = simulate_valid(&scenario);
    for link in list_downlinks(&simulation, 180) {
        assert_within(link.first_payload_s.unwrap(), 600.0..604.0);
    }
    assert_within(compute_payload_share(&scenario, &simulation, 180), 0.87..0.96);
}

#[test]
fn beam_goes_to_the_likelier_entry_except_under_a_baseline() {
    let scenario = build_crowd(&[0.2, 0.9], 300_000, create_unicast_beam(1_000_000));
    for (policy, expected_share) in [(Policy::Utility, 0.95..1.0), (Policy::Prefetch, 0.47..0.53)] {
        let simulation = simulate_scenario(&scenario, &SimulationOptions { policy, ..Default::default() }).unwrap();
        let bytes = Vec::from_iter(list_downlinks(&simulation, 2).iter().map(|link| link.new_payload_bytes as f64));
        assert_within(bytes[1] / (bytes[0] + bytes[1]), expected_share);
        assert_within(compute_payload_share(&scenario, &simulation, 2), 0.9..0.96);
    }
}

#[test]
fn slow_and_failed_links_with_the_highest_scores_leave_the_beam_busy() {
    let scenario = build_crowd(&[0.9, 0.9, 0.1, 0.1], 1_000_000, create_unicast_beam(3_000_000));
    let slow = FaultKind::LinkSlow { peer: Some(SATELLITE), rate_factor: 0.05 };
    let scenario = add_fault(scenario, get_rover(0), 600.0..700.0, slow);
    let scenario = add_fault(scenario, get_rover(1), 610.0..700.0, FaultKind::LinkDown { peer: Some(SATELLITE) });
    let simulation = simulate_valid(&scenario);
    assert_within(compute_payload_share(&scenario, &simulation, 4), 0.88..0.96);
    assert!(list_downlinks(&simulation, 1)[0].new_payload_bytes >= 1_000_000);
}

#[test]
fn declared_payload_passes_a_long_one_that_a_slow_link_has_begun() {
    // The western payload would take the link for 40 s. The eastern area is declared at 620 s.
    let mut scenario = build_crowd(&[0.1], 2_900_000, create_unicast_beam(8_200_000));
    split_area(&mut scenario);
    scenario.observations = vec![build_observation(0, 2_900_000), build_observation(9, 100_000)];
    let notice = Some(Notice { declared_s: 620.0, expected_s: 880.0, probability: None });
    scenario.visits.push(Visit { area: 1, notice, ..scenario.visits[0] });
    let slow = FaultKind::LinkSlow { peer: Some(SATELLITE), rate_factor: 0.3 };
    let scenario = add_fault(scenario, get_rover(0), 600.0..700.0, slow);
    let tuning = Tuning { predicted_area_count: 0, ..Tuning::default() };
    let options = SimulationOptions { tuning, is_traced: true, ..Default::default() };
    let arrivals = list_arrivals(&simulate_scenario(&scenario, &options).unwrap(), DOWNLOAD, SATELLITE);
    let get_end_s = |observation| arrivals.iter().rfind(|arrival| arrival.observation == observation).unwrap().end_s;
    assert_within(get_end_s(1), 620.0..625.0);
    assert_within(get_end_s(0), 640.0..646.0);
}

#[test]
fn robot_under_two_beams_receives_the_rest_of_a_payload_once() {
    const SECOND_SATELLITE: NodeId = NodeId(SOUTH.0 + 2);
    let mut scenario = build_crowd(&[0.9], 1_000_000, create_unicast_beam(1_000_000));
    scenario.nodes.push(NodeRow { name: "second".into(), ..scenario.nodes[SATELLITE.index()].clone() });
    scenario.beams.insert(SECOND_SATELLITE, scenario.beams[&SATELLITE]);
    scenario.contacts.push(ContactRow { node_b: SECOND_SATELLITE, ..scenario.contacts[DOWNLOAD] });
    // The second satellite takes the rover's demand to a station, which loads it.
    scenario.contacts.push(build_contact(505.0..515.0, get_rover(0), SECOND_SATELLITE, 2_000_000));
    scenario.contacts.push(build_contact(520.0..590.0, NORTH, SECOND_SATELLITE, 20_000_000));
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    let simulation = simulate_valid(&scenario);
    let downlinks = [(DOWNLOAD + 2, SATELLITE), (DOWNLOAD + 3, SECOND_SATELLITE)]
        .map(|(contact, sender)| get_link(&simulation, contact, sender));
    assert!(downlinks.iter().all(|link| link.new_payload_bytes > 5_000_000), "{downlinks:?}");
    assert_eq!(downlinks.map(|link| link.duplicate_payload_bytes), [0, 0]);
}

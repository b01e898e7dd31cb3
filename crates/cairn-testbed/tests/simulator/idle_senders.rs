//! A sender that never sends breaks promise 4, on each kind of link that serves a declared area.

use cairn_model::fleet::Role;
use cairn_testbed::check::Promise;
use cairn_testbed::scenario::{ContactRow, NodeRow, Scenario};
use cairn_testbed::simulator::{Defect, SimulationOptions, simulate_scenario};

use crate::fixture::*;

/// Asserts that `scenario` is valid, and returns whether it keeps promise 4 without the offers between two roles.
fn keeps_promise_without_offers(scenario: &Scenario, sender: Role, receiver: Role) -> bool {
    simulate_valid(scenario);
    let options = SimulationOptions { defect: Some(Defect::LoseOffers { sender, receiver }), ..Default::default() };
    simulate_scenario(scenario, &options).unwrap().report.verdicts.promises[&Promise::TwentySeconds].is_kept()
}

#[test]
fn budget_excuses_a_satellite_only_if_nothing_fits_in_it() {
    for (bytes_per_day, is_excused) in [(100_000_000, false), (900_000, true)] {
        let mut scenario = build_scenario(5, 1_000_000);
        scenario.nodes[ROVER.index()].download_bytes_per_day = Some(bytes_per_day);
        assert_eq!(keeps_promise_without_offers(&scenario, Role::Satellite, Role::Robot), is_excused);
    }
}

#[test]
fn robot_that_sends_nothing_in_an_encounter_is_caught() {
    let mut scenario = build_scenario(5, 100_000);
    scenario.contacts[DOWNLOAD] = ContactRow { node_b: SCOUT, is_published: false, ..scenario.contacts[DOWNLOAD] };
    assert!(!keeps_promise_without_offers(&scenario, Role::Robot, Role::Robot));
}

#[test]
fn station_that_loads_no_satellite_is_caught() {
    // The station hears the intent at 1,400 s. Only a second satellite passes the rover between then and its entry.
    let mut scenario = build_scenario(5, 100_000);
    scenario.nodes.push(NodeRow { name: "second".into(), ..scenario.nodes[SATELLITE.index()].clone() });
    let second = scenario.iter_nodes().last().unwrap();
    let pass_index = DOWNLOAD + 3;
    scenario.contacts[pass_index].node_b = second;
    let loading = ContactRow { start_s: 1510.0, end_s: 1590.0, node_b: second, ..scenario.contacts[pass_index - 1] };
    scenario.contacts.insert(pass_index, loading);
    scenario.observations.iter_mut().for_each(|observation| observation.time_s += 1000.0);
    scenario.visits[0].notice.as_mut().unwrap().expected_s = 1880.0;
    scenario.visits[0].entry_s = Some(1900.0);
    assert!(!keeps_promise_without_offers(&scenario, Role::Station, Role::Satellite));
}

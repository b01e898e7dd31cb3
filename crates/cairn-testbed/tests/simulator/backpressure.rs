//! Terrestrial links that carry less than the stations receive.

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::run::{PutStatus, Time};
use cairn_testbed::scenario::{ContactRow, FaultKind, NodeRow, Observation, Scenario};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};

use crate::fixture::*;

/// The scout captures 6 MB per schedule period and stores 20 MB. The satellite passes both stations.
fn build_steady_scenario() -> Scenario {
    let mut scenario = build_scenario(0, 0);
    let build_capture =
        |index: u32| Observation { time_s: f64::from(index) * 10.0, ..build_observation(index % 100, 60_000) };
    scenario.observations = (0..700).map(build_capture).collect();
    scenario.nodes[SCOUT.index()].storage_bytes = 20_000_000;
    for pass in
        scenario.contacts.clone().into_iter().filter(|contact| contact.node_a == NORTH && contact.node_b == SATELLITE)
    {
        scenario.contacts.push(ContactRow {
            start_s: pass.start_s + 350.0,
            end_s: pass.end_s + 350.0,
            node_a: SOUTH,
            ..pass
        });
    }
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    scenario
}

#[test]
fn slow_link_costs_no_capture_and_saves_as_much_as_a_dead_one() {
    let count_outcomes = |scenario: &Scenario| {
        let outcomes = simulate_valid(scenario).run.outcomes;
        let refused_count = outcomes.iter().filter(|outcome| outcome.status != PutStatus::Accepted).count();
        (refused_count, outcomes.iter().filter(|outcome| outcome.saved < Time::NEVER).count())
    };
    let add_link_fault = |kind| add_fault(build_steady_scenario(), NORTH, 0.0..f64::INFINITY, kind);
    assert_eq!(count_outcomes(&add_link_fault(FaultKind::LinkDown { peer: Some(SOUTH) })), (0, 700));
    let mut planned = build_steady_scenario();
    planned.contacts[BACKBONE].rate_ab_bps = 10_000;
    assert_eq!(count_outcomes(&planned), (0, 700));
    let mut unplanned = add_link_fault(FaultKind::LinkSlow { peer: Some(SOUTH), rate_factor: 0.01 });
    unplanned.contacts[BACKBONE].rate_ab_bps = 1_000_000;
    assert_eq!(count_outcomes(&unplanned), (0, 700));
}

#[test]
fn slow_links_save_different_observations_so_that_their_rates_add_up() {
    let mut scenario = build_steady_scenario();
    scenario.settings.is_overloaded = true;
    scenario.contacts.retain(|contact| !(contact.has_node(SOUTH) && contact.has_node(SATELLITE)));
    // Each link carries 16 MB of the 42 MB in the run.
    scenario.contacts[BACKBONE].rate_ab_bps = 18_000;
    for (node_b, name) in [(NodeId(5), "east"), (NodeId(6), "west")] {
        scenario.nodes.push(NodeRow {
            name: name.into(),
            role: Role::Station,
            storage_bytes: 1 << 40,
            download_bytes_per_day: None,
        });
        scenario.contacts.insert(0, ContactRow { node_b, ..scenario.contacts[BACKBONE] });
    }
    let outcomes = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap().run.outcomes;
    let saved_count = outcomes.iter().filter(|outcome| outcome.saved < Time::NEVER).count();
    assert!(saved_count > 600, "saved_count {saved_count}");
}

#[test]
fn half_duplex_link_gives_its_air_time_to_the_direction_that_has_payloads() {
    let mut scenario = build_steady_scenario();
    scenario.settings.is_overloaded = true;
    scenario.contacts.retain(|contact| !(contact.has_node(SOUTH) && contact.has_node(SATELLITE)));
    // All of the air time carries 36 MB of the 42 MB in the run, and half of it 300 observations.
    let link = &mut scenario.contacts[BACKBONE];
    (link.rate_ab_bps, link.rate_ba_bps, link.is_half_duplex) = (40_000, 40_000, true);
    let outcomes = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap().run.outcomes;
    let saved_count = outcomes.iter().filter(|outcome| outcome.saved < Time::NEVER).count();
    assert!(saved_count > 420, "saved_count {saved_count}");
}

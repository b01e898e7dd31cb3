//! What the planner achieves in small generated fleets.

use cairn_core::config::{Policy, Tuning};
use cairn_model::fleet::{Area, Role};
use cairn_model::grid::Position;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::run::Report;
use cairn_testbed::scenario::{FaultKind, Notice, Observation, Scenario, Visit};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use clap::Parser;

use crate::fixture::*;

/// About 100 scored entries, at the usual uplink load.
const FLEET: &str = "--robots 24 --satellites 24 --stations 2 --station-antennas 4 --hours 12 --warmup-share 0.35 \
    --speed-m-per-s 4 --gb-per-day 1.6 --robot-mbps 0.8";

fn generate_fleet(arguments: &str) -> Scenario {
    let arguments = ["generate"].into_iter().chain(FLEET.split_whitespace()).chain(arguments.split_whitespace());
    generate_scenario(&GenerateOptions::parse_from(arguments)).unwrap()
}

fn simulate_with(scenario: &Scenario, policy: Policy, tuning: Tuning) -> Report {
    let report =
        simulate_scenario(scenario, &SimulationOptions { policy, tuning, ..Default::default() }).unwrap().report;
    assert!(report.is_valid(), "{report}");
    report
}

fn get_figure(report: &Report, key: &str) -> f64 {
    report.get_figure(key).unwrap()
}

#[test]
fn neighbors_supply_each_other_without_any_station() {
    let scenario = generate_fleet("--station-outage-hours 12");
    let [utility, prefetch] =
        [Policy::Utility, Policy::Prefetch].map(|policy| simulate_with(&scenario, policy, Tuning::default()));
    assert!(get_figure(&prefetch, "entry_recall") > 0.45, "{prefetch}");
    assert!(get_figure(&utility, "entry_recall") > get_figure(&prefetch, "entry_recall") + 0.15, "{utility}{prefetch}");
}

#[test]
fn overloaded_robots_supply_their_neighbors_within_the_allowance() {
    let scenario = generate_fleet("--slow-pass-share 1 --feeder-down-mbps 50 --feeder-up-mbps 0.05");
    let [without, with] = [0.0, 0.04].map(|neighbor_allowance_share| {
        simulate_with(&scenario, Policy::Utility, Tuning { neighbor_allowance_share, ..Tuning::default() })
    });
    assert!(get_figure(&without, "saved_share") < 0.7, "{without}");
    assert!(get_figure(&with, "saved_share") > 0.95 * get_figure(&without, "saved_share"), "{with}{without}");
    assert!(get_figure(&with, "entry_recall") > get_figure(&without, "entry_recall") + 0.03, "{with}{without}");
}

#[test]
fn overloaded_half_duplex_robots_download_and_keep_the_saved_share() {
    let scenario = generate_fleet("--slow-pass-share 1 --duplex half");
    let [utility, archive] =
        [Policy::Utility, Policy::ArchiveOnly].map(|policy| simulate_with(&scenario, policy, Tuning::default()));
    assert!(get_figure(&archive, "saved_share") < 0.7, "{archive}");
    assert!(get_figure(&utility, "saved_share") > 0.9 * get_figure(&archive, "saved_share"), "{utility}{archive}");
    assert!(get_figure(&utility, "entry_recall") > 0.25, "{utility}");
}

/// Without a budget these robots receive 1.7 GB a day. The checker rejects a run in which any of them exceeds its own.
#[test]
fn download_budget_is_used_and_holds_through_a_restart() {
    let mut scenario = generate_fleet("--download-gb-per-day 0.2");
    for robot in scenario.iter_role(Role::Robot).collect::<Vec<_>>() {
        scenario = add_fault(scenario, robot, 30_000.0..30_060.0, FaultKind::Kill);
    }
    let report = simulate_with(&scenario, Policy::Utility, Tuning::default());
    assert!((0.12..0.28).contains(&get_figure(&report, "download_gb_per_robot_day")), "{report}");
    assert!(get_figure(&report, "entry_recall") > 0.35, "{report}");
}

/// Adds an area with ten observations of `size_bytes`, and the rover's intent for it.
fn add_declared_area(scenario: &mut Scenario, size_bytes: u32, expected_s: f64, probability: f64) {
    let area = scenario.areas.len();
    let west = 20.0 + 0.2 * area as f64;
    let geometry = geo::Rect::new((west, 70.0), (west + 0.02, 70.05)).to_polygon().into();
    scenario.areas.push(Area::new(format!("area-{area}"), geometry, RESOLUTION));
    for index in 1..=10 {
        let position = Position::from_degrees(70.0 + 0.004 * f64::from(index), west + 0.01).unwrap();
        scenario.observations.push(Observation { position, ..build_observation(100, size_bytes) });
    }
    let notice = Some(Notice { declared_s: 1.0, expected_s, probability: Some(probability) });
    scenario.visits.push(Visit { robot: ROVER, area, notice, entry_s: None });
}

/// The satellite holds every observation, and the rover's first pass carries 24 MB.
fn list_first_downloads(mut scenario: Scenario) -> Vec<u32> {
    scenario.contacts[UPLOAD].rate_ab_bps = 50_000_000;
    list_arrivals(&simulate_valid(&scenario), DOWNLOAD, SATELLITE).iter().map(|arrival| arrival.observation).collect()
}

#[test]
fn later_intents_with_smaller_observations_do_not_starve_the_next_one() {
    let mut scenario = build_scenario(6, 2_000_000);
    (0..100).for_each(|index| add_declared_area(&mut scenario, 100_000, 7200.0 + 360.0 * f64::from(index), 0.9));
    let downloads = list_first_downloads(scenario);
    assert!((0..6).all(|observation| downloads.contains(&observation)) && downloads.len() > 50, "{downloads:?}");
}

#[test]
fn likelier_alternative_arrives_first() {
    let mut scenario = build_scenario(0, 0);
    add_declared_area(&mut scenario, 2_000_000, 7200.0, 0.3);
    add_declared_area(&mut scenario, 2_100_000, 7200.0, 0.7);
    let downloads = list_first_downloads(scenario);
    assert!(downloads[..10].iter().all(|observation| *observation >= 10), "{downloads:?}");
}

//! Entry recall on drawn terrestrial networks, against a full mesh of the same stations under the same faults.

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{FaultKind, Scenario};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use clap::Parser;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::fixture::add_fault;

const MAX_RECALL_LOSS: f64 = 0.02;
/// The station uplinks are thin, so that any relay displaces prefetch. The robots capture 4.4 Mbit/s together.
const ARGUMENTS: &str = "--robots 12 --stations 7 --hours 9 --warmup-share 0.3 --speed-m-per-s 4 --feeder-up-mbps 0.15";
/// A link has twice to ten times the rate of all captures.
const RATES_BPS: std::ops::Range<u64> = 9_000_000..45_000_000;

type Pair = [NodeId; 2];

/// `shape_index` selects a chain, a star of three chains, or a ring with one chord.
fn draw_links(rng: &mut ChaCha8Rng, stations: &[NodeId], shape_index: u64) -> Vec<Pair> {
    let to_parent = |index: usize| if shape_index == 1 { index.saturating_sub(3) } else { index - 1 };
    let mut links: Vec<_> = (1..stations.len()).map(|index| [stations[to_parent(index)], stations[index]]).collect();
    if shape_index == 2 {
        links.extend(
            [stations.len() - 1, rng.random_range(2..stations.len() - 1)].map(|end| [stations[0], stations[end]]),
        );
    }
    links.iter_mut().for_each(|pair| pair.sort());
    links
}

fn are_connected(stations: &[NodeId], links: &[Pair]) -> bool {
    let mut reached = vec![stations[0]];
    let is_next = |station: &&NodeId, reached: &[NodeId]| {
        let has_link = |other: &NodeId| links.iter().any(|pair| pair.contains(station) && pair.contains(other));
        !reached.contains(station) && reached.iter().any(has_link)
    };
    while let Some(station) = stations.iter().find(|station| is_next(station, &reached)) {
        reached.push(*station);
    }
    reached.len() == stations.len()
}

/// Draws one of `stations` without which the others stay connected.
fn draw_removable(rng: &mut ChaCha8Rng, stations: &[NodeId], links: &[Pair]) -> NodeId {
    let is_removable = |station: &NodeId| {
        are_connected(&Vec::from_iter(stations.iter().copied().filter(|other| other != station)), links)
    };
    *Vec::from_iter(stations.iter().copied().filter(is_removable)).choose(rng).unwrap()
}

/// Returns the full mesh and the drawn network. One station may die, and then others restart or lose their disks in turn.
fn draw_scenarios(seed: u64) -> [Scenario; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let arguments = format!("generate --seed {seed} {ARGUMENTS}");
    let mut mesh = generate_scenario(&GenerateOptions::parse_from(arguments.split(' '))).unwrap();
    let mut stations = Vec::from_iter(mesh.iter_role(Role::Station));
    stations.shuffle(&mut rng);
    let links = draw_links(&mut rng, &stations, seed % 3);
    let (mut running, period_s) = (stations.clone(), mesh.settings.duration_s / 5.0);
    if rng.random_bool(0.5) {
        let dead = draw_removable(&mut rng, &running, &links);
        running.retain(|station| *station != dead);
        mesh = add_fault(mesh, dead, period_s..f64::INFINITY, FaultKind::Kill);
    }
    for (index, kind) in [(2.0, FaultKind::Kill), (3.0, FaultKind::Wipe)] {
        let start_s = (index + rng.random_range(0.0..0.5)) * period_s;
        let period = start_s..start_s + rng.random_range(60.0..1200.0);
        mesh = add_fault(mesh, draw_removable(&mut rng, &running, &links), period, kind);
    }
    let mut drawn = mesh.clone();
    drawn.contacts.retain_mut(|contact| {
        let is_terrestrial = stations.contains(&contact.node_a) && stations.contains(&contact.node_b);
        if is_terrestrial {
            (contact.rate_ab_bps, contact.rate_ba_bps) = (rng.random_range(RATES_BPS), rng.random_range(RATES_BPS));
        }
        !is_terrestrial || links.contains(&[contact.node_a, contact.node_b])
    });
    [mesh, drawn]
}

fn simulate_recall(scenario: &Scenario) -> f64 {
    let report = simulate_scenario(scenario, &SimulationOptions::default()).unwrap().report;
    assert!(report.is_valid(), "{report}");
    report.get_figure("entry_recall").unwrap()
}

#[test]
fn connected_stations_supply_robots_as_well_as_a_full_mesh() {
    let compare_networks = |seed| {
        let [mesh, drawn] = draw_scenarios(seed);
        (seed, rayon::join(|| simulate_recall(&mesh), || simulate_recall(&drawn)))
    };
    let recalls: Vec<_> = (0..6).into_par_iter().map(compare_networks).collect();
    println!("by seed, on the mesh and on the drawn network: {recalls:.3?}");
    assert!(recalls.iter().all(|(_, (mesh, drawn))| *drawn >= mesh - MAX_RECALL_LOSS), "{recalls:.3?}");
}

//! Synthetic scenarios, over generated or real orbits and areas. The same options always give the same scenario.

mod captures;
mod disruptions;
mod encounters;
mod grants;
mod kinds;
mod network;
mod options;
mod routes;
mod station_faults;
mod terrain;
#[cfg(test)]
mod tests;

use anyhow::{Result, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Resolution;
use cairn_model::plan::{Beam, Beams};
use cairn_operator::choice::{Problem, choose_plan};
use cairn_operator::kinds::read_value_model;
use cairn_operator::orbit::{Orbit, build_walker_star, predict_windows, read_orbits};
use cairn_operator::sites::Site;
use geo::Point;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

pub use options::{Backbone, GenerateOptions};

use crate::scenario::{NodeRow, Scenario, Settings};
use captures::CaptureModel;
use routes::{Route, generate_route};
use terrain::Terrain;

/// 2027-07-01T00:00:00Z.
pub(crate) const DEFAULT_START_AT: Timestamp = 1_814_400_000_000;
const DEFAULT_SATELLITE_COUNT: usize = 60;
const HOUR_MS: i64 = 3_600_000;
/// Longitude and latitude. Polar sites come first, so that a small ground segment still meets most orbits.
const STATION_LOCATIONS: [(f64, f64); 12] = [
    (15.6, 78.2),   // Longyearbyen
    (166.7, -77.8), // Ross Island
    (-156.8, 71.3), // Utqiagvik
    (-68.5, 63.7),  // Iqaluit
    (26.6, 67.4),   // Sodankyla
    (-68.3, -54.8), // Ushuaia
    (-114.4, 62.5), // Yellowknife
    (-21.9, 64.1),  // Reykjavik
    (147.3, -42.9), // Hobart
    (141.7, 45.4),  // Wakkanai
    (-52.7, 47.6),  // St. John's
    (18.4, -33.9),  // Cape Town
];

/// Each use of randomness has its own generator, so that threads and unrelated options do not change its draws.
#[derive(Clone, Copy)]
enum Purpose {
    Terrain,
    Junction,
    Popularity,
    Deployment,
    Route,
    Notice,
    Captures,
    Habit,
    PassFaults,
    Weather,
    SatelliteLosses,
    FeederFaults,
    StationFaults,
}

fn create_rng(seed: u64, purpose: Purpose, indexes: [u64; 2]) -> ChaCha8Rng {
    let words = [seed, purpose as u64, indexes[0], indexes[1]].map(u64::to_le_bytes);
    ChaCha8Rng::from_seed(std::array::from_fn(|index| words[index / 8][index % 8]))
}

/// Nodes are in the order robots, satellites, stations.
pub fn generate_scenario(options: &GenerateOptions) -> Result<Scenario> {
    let (duration_s, resolution) = (options.get_duration_s(), Resolution::try_from(options.cell_resolution)?);
    let (orbits, start_at) = choose_orbits(options)?;
    ensure!(
        options.failed_pass_share + options.slow_pass_share <= 1.0,
        "--failed-pass-share {} and --slow-pass-share {} sum to more than 1",
        options.failed_pass_share,
        options.slow_pass_share
    );
    ensure!(
        options.lost_satellites <= orbits.len(),
        "--lost-satellites {} exceeds the satellite count of {}",
        options.lost_satellites,
        orbits.len()
    );
    let faulty_count: usize =
        [options.dead_stations, options.wiped_stations, options.cut_stations].into_iter().map(usize::from).sum();
    ensure!(
        faulty_count <= options.stations,
        "--dead-stations, --wiped-stations and --cut-stations sum to {faulty_count}, above --stations {}",
        options.stations
    );
    let model = read_value_model(options.kinds.as_deref(), resolution)?;
    let capture_model = CaptureModel::new(options, &model)?;
    let terrain = Terrain::new(options, resolution)?;

    let to_bytes = |gigabytes: f64| (gigabytes * 1e9).round() as u64;
    let build_node = |name, role, storage_gb: f64| NodeRow {
        name,
        role,
        storage_bytes: to_bytes(storage_gb),
        download_bytes_per_day: options.download_gb_per_day.filter(|_| role == Role::Robot).map(to_bytes),
    };
    let robots = (0..options.robots).map(|index| build_node(format!("robot-{index}"), Role::Robot, options.robot_gb));
    let satellites = orbits.iter().map(|orbit| build_node(orbit.name.clone(), Role::Satellite, options.satellite_gb));
    let stations =
        (0..options.stations).map(|index| build_node(format!("station-{index}"), Role::Station, options.station_gb));
    let nodes = robots.chain(satellites).chain(stations).collect();

    let first_satellite = NodeId(options.robots as u16);
    let routes: Vec<Route> =
        (0..first_satellite.0).into_par_iter().map(|index| generate_route(NodeId(index), &terrain, options)).collect();
    let locate_robot =
        |route: &Route| Site { node: route.robot, location: route.interpolate_location(duration_s / 2.0) };
    let robots: Vec<Site> = routes.iter().map(locate_robot).collect();
    let stations = locate_stations(options.robots + orbits.len(), options.stations);
    let windows =
        predict_windows(&orbits, first_satellite, [&robots, &stations], start_at, duration_s, &options.links)?;
    let beam = Beam { down_bps: (options.beam_mbps * 1e6).round() as u64, is_multicast: options.multicast };
    ensure!(beam.down_bps > 0 || !beam.is_multicast, "--multicast needs --beam-mbps above 0");
    let satellites = (first_satellite.0..).take(orbits.len()).map(NodeId);
    let beams: Beams = satellites.filter(|_| beam.down_bps > 0).map(|satellite| (satellite, beam)).collect();
    let problem = Problem {
        beams: beams.clone(),
        ..Problem::new([&robots, &stations], &windows, 0.0..duration_s, options.links.limits)
    };
    let mut contacts =
        if options.choose_passes { choose_plan(&problem)?.contacts } else { grants::grant_contacts(&problem) };
    contacts.extend(encounters::generate_encounters(&routes, options));
    contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));

    let mut observations: Vec<_> =
        routes.par_iter().flat_map_iter(|route| capture_model.generate_captures(route, options)).collect();
    observations.par_sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    let settings = Settings {
        name: format!("generated-{}", options.seed),
        start_at,
        duration_s,
        warmup_s: (duration_s * options.warmup_share).round(),
        cycle_s: orbits.iter().map(Orbit::get_period_s).fold(0.0, f64::max).round(),
        is_overloaded: options.overloaded,
        history_s: 0.0,
        max_unheard_stations: options.max_unheard_stations,
        model,
    };
    let visits = routes.into_iter().flat_map(|route| route.visits).collect();
    let mut scenario =
        Scenario { settings, nodes, contacts, beams, observations, areas: terrain.areas, visits, faults: Vec::new() };
    network::apply_topology(&mut scenario, options);
    scenario.faults = disruptions::generate_faults(&scenario, options);
    Ok(scenario)
}

/// Returns the orbits and the scenario's start.
fn choose_orbits(options: &GenerateOptions) -> Result<(Vec<Orbit>, Timestamp)> {
    let start_at = options.start.map(|start| start.as_millisecond());
    let Some(path) = &options.orbits else {
        let start_at = start_at.unwrap_or(DEFAULT_START_AT);
        return Ok((build_walker_star(options.satellites.unwrap_or(DEFAULT_SATELLITE_COUNT), start_at)?, start_at));
    };
    let orbits = read_orbits(path)?;
    let (total_count, count) = (orbits.len(), options.satellites.unwrap_or(orbits.len()));
    ensure!(count <= total_count, "--satellites {count} exceeds the {total_count} in {}", path.display());
    let newest_epoch = orbits.iter().map(Orbit::get_epoch).fold(Timestamp::MIN, Timestamp::max);
    // Files list satellites by launch, so an evenly spaced subset covers more planes than a prefix does.
    let subset = orbits.into_iter().enumerate().filter(|(index, _)| index * count % total_count < count);
    Ok((subset.map(|(_, orbit)| orbit).collect(), start_at.unwrap_or((newest_epoch.div_euclid(HOUR_MS) + 1) * HOUR_MS)))
}

fn locate_stations(first_index: usize, station_count: usize) -> Vec<Site> {
    let locations = (0..).flat_map(|repeat| STATION_LOCATIONS.map(|(lon, lat)| (lon + 53.0 * f64::from(repeat), lat)));
    let nodes = (first_index..first_index + station_count).map(|index| NodeId(index as u16));
    nodes.zip(locations).map(|(node, location)| Site { node, location: Point::from(location) }).collect()
}

/// Rounding keeps the files short.
fn round_to_decimals(value: f64, decimal_count: i32) -> f64 {
    let scale = 10_f64.powi(decimal_count);
    (value * scale).round() / scale
}

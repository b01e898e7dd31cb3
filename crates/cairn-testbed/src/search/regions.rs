//! The fleet of a trial of claims: 2 to 12 stations in separate regions, with small hazards and frequent entries.
//!
//! Each region has a satellite that meets its stations, and a robot or two. One more satellite meets every station, so the
//! fleet stays connected without any one station. Some robots also dock at stations of any region.

use std::collections::BTreeSet;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::value::Kind;
use rand::RngExt;

use super::faults::generate_faults;
use super::fleet::{ACTIVE_CYCLES, Builder, QUIET_CYCLES, generate_observation, iter_pairs};
use super::incidents::add_incidents;
use super::stressors::{Stressor, add_stressors};
use crate::scenario::{ContactRow, Notice, Scenario, Visit};

/// Most false claims need only three or four stations, and a run's cost grows faster than their number.
const STATION_COUNTS: [usize; 16] = [2, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 7, 9, 12];
const CAPTURES_PER_ROBOT: usize = 40;
const ENTRIES_PER_CYCLE: f64 = 3.0;
/// Entries go on after the faults, while claims resume.
const ENTRY_CYCLES: f64 = ACTIVE_CYCLES + 8.0;
const MAX_MESH_STATION_COUNT: usize = 6;

/// The region of each node, by node index. The satellite that meets every station has none.
pub type Regions = Vec<Option<usize>>;

pub fn generate_regional_fleet(mut builder: Builder, stressors: &[Stressor]) -> Scenario {
    let station_count = builder.choose_value(&STATION_COUNTS);
    let region_count = builder.random.random_range(2..=station_count.min(3));
    let robots = builder.add_nodes(Role::Robot, region_count..=region_count + 1, true);
    let satellites = builder.add_nodes(Role::Satellite, region_count + 1..=region_count + 1, true);
    let stations = builder.add_nodes(Role::Station, station_count..=station_count, true);
    let mut regions: Regions = (0..robots.len()).map(|index| Some(index % region_count)).collect();
    regions.extend((0..region_count).map(Some).chain([None]));
    let choose_region = |index| if index < region_count { index } else { builder.random.random_range(0..region_count) };
    regions.extend((0..station_count).map(choose_region).map(Some));

    let pairs = choose_pairs(&mut builder, &regions, [&robots, &satellites, &stations]);
    let passes: Vec<_> = pairs.into_iter().map(|pair| builder.generate_pass(pair)).collect();
    let cycle_count = ACTIVE_CYCLES + QUIET_CYCLES;
    let end_s = cycle_count * builder.scenario.settings.cycle_s;
    for pair in choose_terrestrial_pairs(&mut builder, &regions, &stations) {
        let link = ContactRow { start_s: 0.0, end_s, ..builder.generate_pass(pair) };
        builder.scenario.contacts.push(link);
    }
    builder.repeat_passes(&passes, cycle_count);
    robots.iter().for_each(|robot| add_workload(&mut builder, *robot));

    let Builder { mut random, mut scenario, active_s } = builder;
    scenario.observations.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    if random.random_bool(0.3) {
        // The first headers then leave the retention during the run.
        scenario.settings.model.kinds[1] = Kind::new("hazard", 6.0, 2.0 * scenario.settings.cycle_s);
    }
    if random.random_bool(0.3) {
        scenario.faults = generate_faults(&scenario, active_s, &mut random);
    }
    add_incidents(&mut scenario, &regions, active_s, &mut random);
    let stressors = if random.random_bool(0.3) { stressors } else { &[Stressor::Claims] };
    add_stressors(&mut scenario, stressors, active_s, &mut random);
    scenario
}

/// Returns the pairs that meet once a cycle, lower id first.
fn choose_pairs(
    builder: &mut Builder,
    regions: &Regions,
    [robots, satellites, stations]: [&[NodeId]; 3],
) -> BTreeSet<[NodeId; 2]> {
    let is_regional = |[left, right]: &[NodeId; 2]| regions[left.index()] == regions[right.index()];
    let global_satellite = &satellites[satellites.len() - 1..];
    let mut pairs =
        BTreeSet::from_iter(iter_pairs(robots, satellites).chain(iter_pairs(satellites, stations)).filter(is_regional));
    pairs.extend(iter_pairs(global_satellite, stations));
    for (lower, higher, densities) in [
        (robots, global_satellite, [0.0, 0.0, 0.5]),
        (satellites, global_satellite, [0.0, 0.0, 0.5]),
        (robots, robots, [0.0, 0.0, 0.3]),
    ] {
        let density = builder.choose_value(&densities);
        pairs.extend(iter_pairs(lower, higher).filter(|_| builder.random.random_bool(density)));
    }
    for robot in robots {
        let dock_count = builder.choose_value(&[0, 0, 1, 2]);
        pairs.extend((0..dock_count).map(|_| [*robot, builder.choose_value(stations)]));
    }
    pairs
}

/// Returns no links, a chain in each region, a ring, or a mesh.
fn choose_terrestrial_pairs(builder: &mut Builder, regions: &Regions, stations: &[NodeId]) -> BTreeSet<[NodeId; 2]> {
    let mut ordered = stations.to_vec();
    ordered.sort_by_key(|station| regions[station.index()]);
    let neighbors = ordered.iter().zip(ordered.iter().cycle().skip(1));
    let ring = neighbors.map(|(left, right)| [*left.min(right), *left.max(right)]);
    match builder.random.random_range(0..6) {
        0 => BTreeSet::new(),
        1 => ring.filter(|[left, right]| regions[left.index()] == regions[right.index()]).collect(),
        2 | 3 if stations.len() <= MAX_MESH_STATION_COUNT => iter_pairs(stations, stations).collect(),
        _ => ring.collect(),
    }
}

fn add_workload(builder: &mut Builder, robot: NodeId) {
    let Builder { random, scenario, active_s } = builder;
    for _ in 0..CAPTURES_PER_ROBOT {
        let size_bytes = random.random_range(2000..20_000);
        let mut observation = generate_observation(&scenario.areas, robot, *active_s, size_bytes, random);
        observation.kind.0 |= u8::from(random.random_bool(0.6));
        scenario.observations.push(observation);
    }
    let cycle_s = scenario.settings.cycle_s;
    for index in 0..(ENTRY_CYCLES * ENTRIES_PER_CYCLE) as usize {
        let entry_s = (index as f64 + random.random_range(0.1..1.0)) * cycle_s / ENTRIES_PER_CYCLE;
        let notice = Some(Notice { declared_s: (entry_s - cycle_s).max(0.0), expected_s: entry_s, probability: None });
        scenario.visits.push(Visit { robot, area: index % scenario.areas.len(), notice, entry_s: Some(entry_s) });
    }
}

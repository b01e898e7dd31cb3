//! The scenario of `cairn demo`: six robots, three satellites and three stations for 25 minutes.
//!
//! Rates, pass lengths and payload sizes are those of a real survey, but a satellite comes every six minutes. Real
//! orbits would need a speed of several hundred, at which the 20 seconds to the first payload are less than one sync.

use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::{Position, Resolution};
use cairn_model::value::{Kind, KindId, ValueModel};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::generate::DEFAULT_START_AT;
use crate::scenario::{ContactRow, NodeRow, Notice, Observation, Scenario, Settings, Visit};

const ROBOT_COUNT: u16 = 6;
const SATELLITE_COUNT: u16 = 3;
const STATION_COUNT: u16 = 3;
const VALLEY_NAMES: [&str; 5] = ["alder", "birch", "caribou", "dryas", "esker"];
/// In each cycle, one satellite passes a station, every robot and another station; then the robots change valleys.
const CYCLE_S: f64 = 360.0;
const CYCLE_COUNT: u16 = 4;
const DURATION_S: f64 = 1500.0;
/// Name, weight, half-life in seconds, radius in metres, and smallest size in bytes. The largest is five times that.
const KINDS: [(&str, f64, f64, f32, u32); 3] = [
    ("terrain_scan", 1.0, 259_200.0, 200.0, 1_000_000),
    ("thaw_hole", 8.0, 172_800.0, 0.0, 100_000),
    ("passability_note", 3.0, 43_200.0, 100.0, 50_000),
];

pub fn build_demo_scenario() -> Scenario {
    let kinds = KINDS.map(|(name, weight, half_life_s, ..)| Kind::new(name, weight, half_life_s));
    let model = ValueModel { resolution: Resolution::Ten, kinds: kinds.into() };
    let areas = (0..).zip(VALLEY_NAMES).map(|(index, name)| {
        let west = -150.0 + 0.04 * f64::from(index);
        let polygon = geo::Rect::new((west, 68.5), (west + 0.035, 68.52)).to_polygon();
        Area::new(format!("{name}-valley"), polygon.into(), model.resolution)
    });
    let areas: Vec<_> = areas.collect();
    let roles = [
        ("robot", Role::Robot, ROBOT_COUNT),
        ("satellite", Role::Satellite, SATELLITE_COUNT),
        ("station", Role::Station, STATION_COUNT),
    ];
    let nodes = roles.into_iter().flat_map(|(prefix, role, count)| {
        (0..count).map(move |index| NodeRow {
            name: format!("{prefix}-{index}"),
            role,
            storage_bytes: 4_000_000_000,
            download_bytes_per_day: None,
        })
    });
    let (name, warmup_s) = ("demo".into(), 2.0 * CYCLE_S);
    Scenario {
        settings: Settings {
            name,
            start_at: DEFAULT_START_AT,
            duration_s: DURATION_S,
            warmup_s,
            cycle_s: CYCLE_S,
            is_overloaded: false,
            history_s: 0.0,
            max_unheard_stations: 1,
            model,
        },
        nodes: nodes.collect(),
        contacts: build_contacts(),
        observations: build_observations(&areas),
        areas,
        visits: (1..=CYCLE_COUNT)
            .flat_map(|cycle| (0..ROBOT_COUNT).map(move |robot| build_visit(robot, cycle)))
            .collect(),
        faults: Vec::new(),
        beams: Default::default(),
    }
}

fn build_contacts() -> Vec<ContactRow> {
    let mut contacts = Vec::new();
    let mut add_contact = |start_s, length_s: f64, [node_a, node_b]: [NodeId; 2], rates_mbps: [u64; 2]| {
        let (end_s, [rate_ab_bps, rate_ba_bps]) = (start_s + length_s, rates_mbps.map(|rate| rate * 1_000_000));
        let (is_half_duplex, delay_ms, loss) = (false, 8.0, 0.005);
        contacts.push(ContactRow {
            start_s,
            end_s,
            node_a,
            node_b,
            rate_ab_bps,
            rate_ba_bps,
            is_half_duplex,
            delay_ms,
            loss,
            is_published: true,
        });
    };
    let get_station = |index| NodeId(ROBOT_COUNT + SATELLITE_COUNT + index % STATION_COUNT);
    for index in 0..STATION_COUNT {
        add_contact(0.0, DURATION_S, [get_station(index), get_station(index + 1)], [100, 100]);
    }
    for cycle in 0..CYCLE_COUNT {
        let (start_s, satellite) = (f64::from(cycle) * CYCLE_S, NodeId(ROBOT_COUNT + cycle % SATELLITE_COUNT));
        add_contact(start_s, 150.0, [satellite, get_station(cycle)], [150, 10]);
        for robot in 0..ROBOT_COUNT {
            add_contact(start_s + 100.0 + 10.0 * f64::from(robot), 180.0, [satellite, NodeId(robot)], [2, 2]);
        }
        add_contact(start_s + 280.0, 130.0, [satellite, get_station(cycle + 2)], [150, 10]);
    }
    contacts
}

/// Even robots drive east and odd ones west.
fn get_area_index(robot: u16, cycle: u16) -> usize {
    let step = if robot.is_multiple_of(2) { 1 } else { VALLEY_NAMES.len() - 1 };
    (usize::from(robot) + usize::from(cycle) * step) % VALLEY_NAMES.len()
}

/// One entry in four comes without notice.
fn build_visit(robot: u16, cycle: u16) -> Visit {
    let entry_s = f64::from(cycle) * CYCLE_S;
    let notice = Notice { declared_s: entry_s - 0.9 * CYCLE_S, expected_s: entry_s, probability: None };
    let notice = ((robot + cycle) % 4 != 3).then_some(notice);
    Visit { robot: NodeId(robot), area: get_area_index(robot, cycle), notice, entry_s: Some(entry_s) }
}

/// A capture every 12 seconds on average loads each robot's uplink to 80%.
fn build_observations(areas: &[Area]) -> Vec<Observation> {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let build_observation = |index: u16| {
        let (time_s, robot) = (2.0 * f64::from(index) + 1.0, generator.random_range(0..ROBOT_COUNT));
        let kind = generator.random_range(0..KINDS.len() as u8);
        let (.., radius_m, min_size_bytes) = KINDS[usize::from(kind)];
        let bounds = areas[get_area_index(robot, (time_s / CYCLE_S) as u16)].bounds;
        let (min, max) = (bounds.min(), bounds.max());
        let (lat, lon) = (generator.random_range(min.y..max.y), generator.random_range(min.x..max.x));
        Observation {
            time_s,
            robot: NodeId(robot),
            kind: KindId(kind),
            position: Position::from_degrees(lat, lon).expect("the valleys have valid coordinates"),
            radius_m,
            importance: generator.random_range(0.2..1.0),
            size_bytes: generator.random_range(min_size_bytes..5 * min_size_bytes),
        }
    };
    (0..(DURATION_S / 2.0) as u16).map(build_observation).collect()
}

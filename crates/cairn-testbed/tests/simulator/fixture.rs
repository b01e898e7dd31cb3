//! One chain of contacts: a scout uploads, two stations save, and a rover downloads before it enters the area.

use std::ops::Range;

use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::{Position, Resolution};
use cairn_model::value::{Kind, KindId, ValueModel};
use cairn_testbed::run::{Arrival, LinkRow};
use cairn_testbed::scenario::{ContactRow, Fault, FaultKind, NodeRow, Notice, Observation, Scenario, Settings, Visit};
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};
use geo::Rect;

pub const SCOUT: NodeId = NodeId(0);
pub const ROVER: NodeId = NodeId(1);
pub const SATELLITE: NodeId = NodeId(2);
pub const NORTH: NodeId = NodeId(3);
pub const SOUTH: NodeId = NodeId(4);

/// Contact indexes.
pub const BACKBONE: usize = 0;
pub const UPLOAD: usize = 1;
pub const DOWNLOAD: usize = 3;

pub const RESOLUTION: Resolution = Resolution::Ten;

/// The scout captures one observation a second from time zero, each in a cell of its own. Its first pass lasts from
/// 200 to 300 s at 1 Mbit/s, and the schedule repeats every 1,000 s. The rover enters the area at 900 s.
pub fn build_scenario(observation_count: u32, size_bytes: u32) -> Scenario {
    let kinds = vec![Kind::new("scan", 1.0, 50_000.0)];
    let roles = [Role::Robot, Role::Robot, Role::Satellite, Role::Station, Role::Station];
    let to_node = |(name, role): (&str, Role)| NodeRow {
        name: name.into(),
        role,
        storage_bytes: 1 << 40,
        download_bytes_per_day: None,
    };
    let mut contacts = vec![build_contact(0.0..8000.0, NORTH, SOUTH, 50_000_000)];
    for cycle_start_s in (0..8).map(|cycle| f64::from(cycle) * 1000.0) {
        for (offset_s, peer, rate_bps) in
            [(200.0, SCOUT, 1_000_000), (400.0, NORTH, 20_000_000), (600.0, ROVER, 2_000_000)]
        {
            let start_s = cycle_start_s + offset_s;
            contacts.push(build_contact(start_s..start_s + 100.0, peer, SATELLITE, rate_bps));
        }
    }
    let notice = Some(Notice { declared_s: 500.0, expected_s: 880.0, probability: None });
    Scenario {
        settings: Settings {
            name: "chain".into(),
            start_at: 1_900_000_000_000,
            duration_s: 8000.0,
            warmup_s: 0.0,
            cycle_s: 1500.0,
            is_overloaded: false,
            history_s: 0.0,
            max_unheard_stations: 1,
            model: ValueModel { resolution: RESOLUTION, kinds },
        },
        nodes: ["scout", "rover", "satellite", "north", "south"].into_iter().zip(roles).map(to_node).collect(),
        contacts,
        observations: (0..observation_count).map(|index| build_observation(index, size_bytes)).collect(),
        areas: vec![Area::new("basin".into(), Rect::new((20.0, 70.0), (20.14, 70.05)).to_polygon().into(), RESOLUTION)],
        visits: vec![Visit { robot: ROVER, area: 0, notice, entry_s: Some(900.0) }],
        faults: Vec::new(),
        beams: Default::default(),
    }
}

pub fn build_contact(period: Range<f64>, node_a: NodeId, node_b: NodeId, rate_bps: u64) -> ContactRow {
    ContactRow {
        start_s: period.start,
        end_s: period.end,
        node_a,
        node_b,
        rate_ab_bps: rate_bps,
        rate_ba_bps: rate_bps,
        is_half_duplex: false,
        delay_ms: 10.0,
        loss: 0.0,
        is_published: true,
    }
}

pub fn build_observation(index: u32, size_bytes: u32) -> Observation {
    let (row, column) = (f64::from(index / 10 + 1), f64::from(index % 10 + 1));
    let position = Position::from_degrees(70.0 + 0.004 * row, 20.0 + 0.012 * column).unwrap();
    Observation {
        time_s: index.into(),
        robot: SCOUT,
        kind: KindId(0),
        position,
        radius_m: 0.0,
        importance: 1.0,
        size_bytes,
    }
}

pub fn add_fault(mut scenario: Scenario, node: NodeId, period: Range<f64>, kind: FaultKind) -> Scenario {
    scenario.faults.push(Fault {
        start_s: period.start,
        end_s: period.end.is_finite().then_some(period.end),
        node,
        kind,
    });
    scenario
}

/// Runs `scenario` with a trace, and asserts that it keeps every promise.
pub fn simulate_valid(scenario: &Scenario) -> Simulation {
    let simulation = simulate_scenario(scenario, &SimulationOptions { is_traced: true, ..Default::default() }).unwrap();
    assert!(simulation.report.is_valid(), "{}", simulation.report);
    simulation
}

pub fn get_link(simulation: &Simulation, contact: usize, sender: NodeId) -> LinkRow {
    *simulation.run.links.iter().find(|link| link.contact as usize == contact && link.sender == sender).unwrap()
}

/// Returns the arrivals of one direction of a contact, in time order.
pub fn list_arrivals(simulation: &Simulation, contact: usize, sender: NodeId) -> Vec<Arrival> {
    let mut arrivals = simulation.run.transfers.clone().unwrap();
    arrivals.retain(|arrival| arrival.contact as usize == contact && arrival.sender == sender);
    arrivals.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    arrivals
}

#[track_caller]
pub fn assert_within(actual: f64, expected: Range<f64>) {
    assert!(expected.contains(&actual), "{actual} is outside {expected:?}");
}

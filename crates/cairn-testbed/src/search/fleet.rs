//! The random fleet, schedule and workload of a trial.

use std::collections::BTreeSet;

use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::{Position, Resolution};
use cairn_model::value::{Kind, KindId, ValueModel};
use cairn_operator::nodes::ROLES;
use geo::Rect;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::beams::add_beams;
use super::faults::generate_faults;
use super::regions::generate_regional_fleet;
use super::stressors::{Stressor, add_stressors};
use crate::scenario::{ContactRow, Fault, FaultKind, NodeRow, Notice, Observation, Scenario, Settings, Visit};

/// Captures, entries and faults start within this many cycles.
pub const ACTIVE_CYCLES: f64 = 6.0;
/// The cycles left after that for faults to end and for timeouts and round trips, before any allowance for volume.
pub const QUIET_CYCLES: f64 = 18.0;
/// The allowance for volume is the time in which the tightest bottleneck passes the data this many times.
const VOLUME_FACTOR: f64 = 2.0;
const MAX_CAPTURE_COUNT: usize = 80;
/// In this share of the trials, the links of stations and satellites are as tight as those of a fleet of 400 robots.
const THIN_LINK_PROBABILITY: f64 = 0.2;
const THIN_PASS_RATES_BPS: std::ops::Range<u64> = 1_000_000..4_000_000;
const THIN_BACKBONE_RATES_BPS: std::ops::Range<u64> = 50_000..200_000;
/// In this share, one robot also captures more small observations than any node sends as spare copies.
const LARGE_BACKLOG_PROBABILITY: f64 = 0.03;
const LARGE_BACKLOG_COUNT: usize = 1500;
/// In this share, the stations have a history of several retentions, and in half of those the hazards have a `max_history_s`.
const HISTORY_PROBABILITY: f64 = 0.25;
const HISTORY_S: std::ops::Range<f64> = 100_000.0..600_000.0;
/// The share of the trials with [`Stressor::Claims`], unless it is the only stressor.
const CLAIMS_PROBABILITY: f64 = 0.4;
/// Exceeds the volume of the longest pass of a robot.
const LARGE_ITEM_BYTES: u32 = 11_000_000;
pub const AMPLE_STORAGE_BYTES: u64 = 1 << 38;
const RESOLUTION: Resolution = Resolution::Nine;

/// Everything that one seed determines.
pub struct Trial {
    pub seed: u64,
    pub scenario: Scenario,
}

/// Draws a fleet with ordinary faults, and adds up to three of `stressors`.
pub fn generate_trial(seed: u64, stressors: &[Stressor]) -> Trial {
    let mut claims_random = ChaCha8Rng::seed_from_u64(seed);
    claims_random.set_stream(2);
    if Stressor::Claims.is_drawn(stressors, CLAIMS_PROBABILITY, &mut claims_random) {
        return Trial {
            seed,
            scenario: generate_regional_fleet(Builder::new(seed, claims_random, 400..800), stressors),
        };
    }
    let mut builder = Builder::new(seed, ChaCha8Rng::seed_from_u64(seed), 1000..2000);
    let has_ample_satellites = builder.random.random_bool(0.75);
    let has_ample_robots = builder.random.random_bool(0.6);
    let robots = builder.add_nodes(Role::Robot, 1..=4, has_ample_robots);
    let satellites = builder.add_nodes(Role::Satellite, 2..=5, has_ample_satellites);
    let stations = builder.add_nodes(Role::Station, 2..=4, true);
    let pairs = builder.choose_pairs(&robots, &satellites, &stations);
    let mut passes: Vec<_> = pairs.into_iter().map(|pair| builder.generate_pass(pair)).collect();
    // A generator of its own, so that these choices leave the rest of a seed's trial as it is.
    let mut scale_random = ChaCha8Rng::seed_from_u64(!seed);
    let has_thin_links = scale_random.random_bool(THIN_LINK_PROBABILITY);
    let mut min_pass_bytes = f64::INFINITY;
    for pass in passes.iter_mut().filter(|pass| has_thin_links && !robots.contains(&pass.node_a)) {
        [pass.rate_ab_bps, pass.rate_ba_bps] = [(); 2].map(|()| scale_random.random_range(THIN_PASS_RATES_BPS));
        let rate_bps = pass.rate_ab_bps.min(pass.rate_ba_bps) as f64;
        min_pass_bytes = min_pass_bytes.min((pass.end_s - pass.start_s) * rate_bps / 8.0);
    }
    add_beams(&mut builder.scenario, &mut passes, seed, stressors);

    let (mut total_bytes, mut transfer_cycles) = (0.0, 0.0_f64);
    for robot in robots {
        let is_uplink = |pass: &&ContactRow| pass.node_a == robot && pass.node_b > satellites[0];
        let uplinks = passes.iter().filter(is_uplink);
        let cycle_bytes: f64 = uplinks.map(|pass| (pass.end_s - pass.start_s) * pass.rate_ab_bps as f64 / 8.0).sum();
        let load = builder.choose_value(&[0.1, 0.7, 1.6]);
        let captured_bytes = builder.add_workload(robot, load * cycle_bytes * ACTIVE_CYCLES);
        total_bytes += captured_bytes;
        transfer_cycles = transfer_cycles.max(captured_bytes / cycle_bytes);
    }
    if scale_random.random_bool(LARGE_BACKLOG_PROBABILITY) {
        total_bytes += add_large_backlog(&mut builder.scenario, &mut scale_random);
    }
    let satellite_bytes = satellites.iter().map(|node| builder.scenario.nodes[node.index()].storage_bytes as f64);
    transfer_cycles += stations.len() as f64 * total_bytes / satellite_bytes.fold(min_pass_bytes, f64::min);
    let cycle_count = (ACTIVE_CYCLES + QUIET_CYCLES + VOLUME_FACTOR * transfer_cycles).ceil();
    builder.add_contacts(&passes, &stations, cycle_count);
    for link in builder.scenario.contacts.iter_mut().filter(|link| has_thin_links && stations.contains(&link.node_a)) {
        [link.rate_ab_bps, link.rate_ba_bps] = [scale_random.random_range(THIN_BACKBONE_RATES_BPS); 2];
    }
    builder.add_faults(satellites[0]);
    add_stressors(&mut builder.scenario, stressors, builder.active_s, &mut builder.random);
    if scale_random.random_bool(HISTORY_PROBABILITY) {
        let settings = &mut builder.scenario.settings;
        settings.history_s = scale_random.random_range(HISTORY_S).round();
        let max_history_s = scale_random.random_range(HISTORY_S.start..=settings.history_s).round();
        settings.model.kinds[1].max_history_s = scale_random.random_bool(0.5).then_some(max_history_s);
    }
    Trial { seed, scenario: builder.scenario }
}

/// Adds [`LARGE_BACKLOG_COUNT`] small captures within a cycle of the first one, and returns their size.
fn add_large_backlog(scenario: &mut Scenario, random: &mut ChaCha8Rng) -> f64 {
    let first = Observation { kind: KindId(0), size_bytes: 3000, ..scenario.observations[0] };
    let delays_s = (0..LARGE_BACKLOG_COUNT).map(|_| random.random_range(0.0..scenario.settings.cycle_s));
    scenario.observations.extend(delays_s.map(|delay_s| Observation { time_s: first.time_s + delay_s, ..first }));
    scenario.observations.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    LARGE_BACKLOG_COUNT as f64 * f64::from(first.size_bytes)
}

pub struct Builder {
    pub random: ChaCha8Rng,
    pub scenario: Scenario,
    pub active_s: f64,
}

impl Builder {
    fn new(seed: u64, mut random: ChaCha8Rng, cycles_s: std::ops::Range<i32>) -> Self {
        let cycle_s = f64::from(random.random_range(cycles_s));
        let kinds = [("scan", 1.0, 200_000.0), ("hazard", 6.0, 20_000.0)].map(|(name, weight, half_life_s)| {
            Kind::new(name, weight, half_life_s).with_overrides(Some(name != "scan"), None)
        });
        let areas = [20.0, 20.1, 20.4].map(|lon| {
            let polygon = Rect::new((lon, 70.0), (lon + 0.06, 70.02)).to_polygon();
            Area::new(format!("area-{lon}"), polygon.into(), RESOLUTION)
        });
        let scenario = Scenario {
            settings: Settings {
                name: format!("fault-search-{seed}"),
                start_at: 1_814_400_000_000,
                duration_s: 0.0,
                warmup_s: 0.0,
                cycle_s,
                is_overloaded: false,
                history_s: 0.0,
                max_unheard_stations: 1,
                model: ValueModel { resolution: RESOLUTION, kinds: kinds.into() },
            },
            nodes: Vec::new(),
            contacts: Vec::new(),
            observations: Vec::new(),
            areas: areas.into(),
            visits: Vec::new(),
            faults: Vec::new(),
            beams: Default::default(),
        };
        Self { random, scenario, active_s: ACTIVE_CYCLES * cycle_s }
    }

    pub fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random.random_range(0..values.len())]
    }

    pub fn add_nodes(&mut self, role: Role, counts: std::ops::RangeInclusive<usize>, is_ample: bool) -> Vec<NodeId> {
        for index in 0..self.random.random_range(counts) {
            let storage_bytes =
                if is_ample { AMPLE_STORAGE_BYTES } else { self.random.random_range(15_000_000..40_000_000) };
            let name = format!("{}-{index}", ROLES[role as usize].0);
            self.scenario.nodes.push(NodeRow { name, role, storage_bytes, download_bytes_per_day: None });
        }
        self.scenario.iter_role(role).collect()
    }

    /// Returns the pairs that meet once a cycle, lower id first. They connect the fleet even without `satellites[0]`.
    fn choose_pairs(&mut self, robots: &[NodeId], satellites: &[NodeId], stations: &[NodeId]) -> BTreeSet<[NodeId; 2]> {
        let mut pairs = BTreeSet::new();
        pairs.extend(robots.iter().map(|robot| [*robot, self.choose_value(&satellites[1..])]));
        pairs.extend(satellites.iter().map(|satellite| [*satellite, self.choose_value(stations)]));
        for neighbors in stations.windows(2) {
            let satellite = self.choose_value(&satellites[1..]);
            pairs.extend(neighbors.iter().map(|station| [satellite, *station]));
        }
        let (common, rare) = ([0.2, 0.6, 1.0], [0.0, 0.0, 0.3]);
        for (lower, higher, densities) in [
            (robots, satellites, common),
            (satellites, stations, common),
            (robots, robots, rare),
            (robots, stations, rare),
            (satellites, satellites, rare),
        ] {
            let density = self.choose_value(&densities);
            pairs.extend(iter_pairs(lower, higher).filter(|_| self.random.random_bool(density)));
        }
        pairs
    }

    /// Returns a contact of the pair in the first cycle.
    pub fn generate_pass(&mut self, [node_a, node_b]: [NodeId; 2]) -> ContactRow {
        let start_s = self.random.random_range(0.0..self.scenario.settings.cycle_s).round();
        let has_robot = self.scenario.get_role(node_a) == Role::Robot;
        ContactRow {
            start_s,
            end_s: start_s + f64::from(self.random.random_range(60..160)),
            node_a,
            node_b,
            rate_ab_bps: if has_robot { 500_000 } else { 400_000_000 },
            rate_ba_bps: if has_robot { 500_000 } else { 200_000_000 },
            is_half_duplex: self.random.random_bool(if has_robot { 0.3 } else { 0.05 }),
            delay_ms: self.choose_value(&[5.0, 20.0, 120.0]),
            loss: self.choose_value(&[0.0, 0.01, 0.05]),
            is_published: true,
        }
    }

    /// Repeats `passes` in every cycle, and joins none, some or all of `stations` by permanent links.
    fn add_contacts(&mut self, passes: &[ContactRow], stations: &[NodeId], cycle_count: f64) {
        let cycle_s = self.scenario.settings.cycle_s;
        let (duration_s, backbone_density) = (cycle_count * cycle_s, self.choose_value(&[0.0, 0.5, 1.0]));
        for pair in iter_pairs(stations, stations) {
            let link = ContactRow { start_s: 0.0, end_s: duration_s, ..self.generate_pass(pair) };
            self.scenario.contacts.extend(self.random.random_bool(backbone_density).then_some(link));
        }
        self.repeat_passes(passes, cycle_count);
    }

    /// Repeats `passes` in each of `cycle_count` cycles, which are the whole run.
    pub fn repeat_passes(&mut self, passes: &[ContactRow], cycle_count: f64) {
        let cycle_s = self.scenario.settings.cycle_s;
        let duration_s = cycle_count * cycle_s;
        for offset_s in (0..cycle_count as u32).map(|cycle| f64::from(cycle) * cycle_s) {
            let shift_pass = |pass: &ContactRow| ContactRow {
                start_s: pass.start_s + offset_s,
                end_s: pass.end_s + offset_s,
                ..*pass
            };
            self.scenario.contacts.extend(passes.iter().map(shift_pass).filter(|pass| pass.end_s <= duration_s));
        }
        self.scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        self.scenario.settings.duration_s = duration_s;
    }

    /// Adds entries of `robot` and captures of about `target_bytes`, and returns their exact size.
    fn add_workload(&mut self, robot: NodeId, target_bytes: f64) -> f64 {
        let Self { random, scenario, active_s } = self;
        // A short period leaves faults that no new traffic follows.
        let (period_s, mut total_bytes) = (*active_s * random.random_range(0.2..1.0), 0.0);
        for index in 0..MAX_CAPTURE_COUNT {
            let is_large = index == 0 && random.random_bool(0.15);
            let size_bytes =
                if is_large { LARGE_ITEM_BYTES } else { random.random_range(13.0..21.0_f64).exp2() as u32 };
            scenario.observations.push(generate_observation(&scenario.areas, robot, period_s, size_bytes, random));
            total_bytes += f64::from(size_bytes);
            if total_bytes >= target_bytes && !is_large {
                break;
            }
        }
        scenario.observations.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        for area in 0..scenario.areas.len() {
            let entry_s = random.random_range(1.0..*active_s);
            let notice =
                Notice { declared_s: random.random_range(0.0..entry_s), expected_s: entry_s, probability: None };
            let notice = random.random_bool(0.7).then_some(notice);
            scenario.visits.push(Visit { robot, area, notice, entry_s: Some(entry_s) });
        }
        total_bytes
    }

    fn add_faults(&mut self, expendable_satellite: NodeId) {
        self.scenario.faults = generate_faults(&self.scenario, self.active_s, &mut self.random);
        if self.random.random_bool(0.3) {
            let start_s = self.random.random_range(0.0..self.active_s);
            self.scenario.faults.push(Fault {
                start_s,
                end_s: None,
                node: expendable_satellite,
                kind: FaultKind::Kill,
            });
        }
        self.scenario.faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    }
}

/// Returns a capture of either kind within `period_s` of the start, in or near one of `areas`.
pub fn generate_observation(
    areas: &[Area],
    robot: NodeId,
    period_s: f64,
    size_bytes: u32,
    random: &mut ChaCha8Rng,
) -> Observation {
    let bounds = areas[random.random_range(0..areas.len())].bounds;
    let lat = random.random_range(bounds.min().y..bounds.max().y);
    let lon = random.random_range(bounds.min().x..bounds.max().x + bounds.width() / 4.0);
    Observation {
        time_s: random.random_range(0.0..period_s),
        robot,
        kind: KindId(random.random_range(0..2)),
        position: Position::from_degrees(lat, lon).expect("the areas have valid coordinates"),
        radius_m: random.random_range(0.0..400.0),
        importance: random.random_range(0.05..1.0),
        size_bytes,
    }
}

/// Returns each pair of one of `lower` and one of `higher` whose ids ascend.
pub fn iter_pairs(lower: &[NodeId], higher: &[NodeId]) -> impl Iterator<Item = [NodeId; 2]> {
    lower.iter().flat_map(move |low| higher.iter().map(|high| [*low, *high])).filter(|[low, high]| low < high)
}

//! The history of one busy valley and its neighbours, which are uneven in space, in time and by robot.

use anyhow::Result;
use cairn_model::fleet::{Area, NodeId};
use cairn_model::footprint::Outline;
use cairn_model::geometry::parse_geometry;
use cairn_model::grid::Position;
use cairn_model::observation::Metadata;
use cairn_model::value::KindId;
use cairn_testbed::cluster::CaptureHistory;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{Observation, Scenario};
use rand::prelude::*;
use serde_json::{Value, json};

const ROBOT_COUNT: usize = 40;
const METRES_PER_DEGREE: f64 = 111_195.0;
/// Half of a valley's length and width.
pub const HALF_SIZE_M: [f64; 2] = [4500.0, 800.0];
const BEARING: f64 = 0.6;
const OBSERVATIONS_PER_VISIT: usize = 400;
const VISIT_S: f64 = 9000.0;
/// The name of each valley, its offset across the first one, and its observations as a share of the first one's.
pub const VALLEYS: [(&str, f64, f64); 4] =
    [("busy", 0.0, 1.0), ("adjacent", -2000.0, 0.1), ("quiet", 30_000.0, 0.0005), ("empty", 60_000.0, 0.0)];

/// The shares of the observations that are not small discs of their own.
#[derive(clap::Args, Clone, Copy)]
pub struct Mix {
    /// The share that corrects one of the last 20,000 observations, with its kind and footprint
    #[arg(long, default_value_t = 0.0)]
    correction_share: f64,
    /// The share with a radius of 300 to 2,000 m
    #[arg(long, default_value_t = 0.0)]
    wide_share: f64,
    /// The share of strips that are 20 m wide
    #[arg(long, default_value_t = 0.0)]
    line_share: f64,
}

impl Mix {
    pub fn edit_metadata(self, history: &CaptureHistory, row: usize, metadata: &mut Metadata) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(row as u64);
        if row > 0 && rng.random_bool(self.correction_share) {
            let (header, _) = history.build_observation(rng.random_range(row.saturating_sub(20_000)..row))?;
            let (source, captured_at) = (metadata.source.clone(), metadata.captured_at);
            *metadata = Metadata { source, captured_at, supersedes: vec![header.compute_id()?], ..header.metadata };
        } else if rng.random_bool(self.wide_share) {
            metadata.radius_mm = (300_000.0 * (2000.0_f64 / 300.0).powf(rng.random())) as u32;
        } else if rng.random_bool(self.line_share) {
            let (position, (sine, cosine)) = (metadata.position, rng.random_range(0.0..7.0_f64).sin_cos());
            let degrees = f64::from(metadata.radius_mm) / 1000.0 / METRES_PER_DEGREE;
            let [lat, lon] = [degrees * sine, degrees * cosine / position.lat().to_radians().cos()];
            let vertices = [-1.0, 1.0]
                .map(|sign| Position::from_degrees(position.lat() + sign * lat, position.lon() + sign * lon));
            let outline = Outline::Line { vertices: vertices.into_iter().collect::<Result<_, _>>()?, width_mm: 20_000 };
            metadata.radius_mm = (outline.compute_radius_m(position) * 1000.0).ceil() as u32;
            metadata.outline = Some(outline);
        }
        Ok(())
    }
}

/// Returns the longitude and latitude of a point, given in metres along and across the first valley from its centre.
pub fn to_degrees([along_m, across_m]: [f64; 2]) -> [f64; 2] {
    let (sine, cosine) = BEARING.sin_cos();
    let lat = 68.6 + (along_m * sine + across_m * cosine) / METRES_PER_DEGREE;
    [-149.6 + (along_m * cosine - across_m * sine) / METRES_PER_DEGREE / lat.to_radians().cos(), lat]
}

pub fn build_rectangle(centre_m: [f64; 2], half_size_m: [f64; 2]) -> Value {
    let corners = [[-1.0, -1.0], [1.0, -1.0], [1.0, 1.0], [-1.0, 1.0], [-1.0, -1.0]];
    let ring = corners.map(|corner| to_degrees([0, 1].map(|axis| centre_m[axis] + corner[axis] * half_size_m[axis])));
    json!({"type": "Polygon", "coordinates": [ring]})
}

/// Returns a track that wanders along a valley, and leaves it at both ends. It never nears the northern third of one side.
pub fn draw_track(rng: &mut StdRng, end_share: f64) -> Vec<[f64; 2]> {
    let mut offset: f64 = rng.random_range(-0.8..0.8);
    let draw_waypoint = |index| {
        let along = -1.05 + (end_share + 1.05) * f64::from(index) / 6.0;
        offset = (offset + rng.random_range(-0.4..0.4)).clamp(-0.95, if along > 0.0 { 0.3 } else { 0.95 });
        [along * HALF_SIZE_M[0], offset * HALF_SIZE_M[1]]
    };
    (0..7).map(draw_waypoint).collect()
}

/// Kinds, radii and importances are about those of the workloads. The last quarter of each valley is visited only in the
/// first tenth of the history.
pub fn build_scenario(observation_count: usize, days: f64, seed: u64) -> Result<Scenario> {
    let options =
        GenerateOptions { robots: ROBOT_COUNT, satellites: Some(1), stations: 1, hours: 1.0, ..Default::default() };
    let empty =
        Scenario { contacts: Vec::new(), observations: Vec::new(), areas: Vec::new(), ..generate_scenario(&options)? };
    let (mut scenario, mut rng, duration_s) = (empty, StdRng::seed_from_u64(seed), days * 86_400.0);
    let resolution = scenario.settings.model.resolution;
    let find_kind = |name| scenario.settings.model.find_kind(name).unwrap_or(KindId(0));
    let kinds = [
        (find_kind("terrain_scan"), 5, 60.0..200.0, 0.35),
        (find_kind("thaw_hole"), 1, 5.0..60.0, 4.0),
        (find_kind("passability_note"), 4, 20.0..120.0, 1.5),
    ];
    scenario.settings.duration_s = duration_s;
    for (name, across_m, share) in VALLEYS {
        let geometry = parse_geometry(&build_rectangle([0.0, across_m], HALF_SIZE_M), resolution)?;
        scenario.areas.push(Area::new(name.into(), geometry, resolution));
        for _ in 0..(share * observation_count as f64) as usize / OBSERVATIONS_PER_VISIT {
            let start_s = rng.random_range(0.0..duration_s - VISIT_S);
            let track = draw_track(&mut rng, if start_s < duration_s / 10.0 { 1.05 } else { 0.5 });
            // Robot 0 makes none, so that it can hold them as another's.
            let robot = NodeId(1 + ((ROBOT_COUNT - 1) as f64 * rng.random::<f64>().powi(3)) as u16);
            for _ in 0..OBSERVATIONS_PER_VISIT {
                let progress: f64 = rng.random_range(0.0..6.0);
                let (start, end) = (track[progress as usize], track[progress as usize + 1]);
                let mut point = [0, 1].map(|axis| start[axis] + (end[axis] - start[axis]) * progress.fract());
                point
                    .iter_mut()
                    .for_each(|metres| *metres += (0..3).map(|_| rng.random_range(-25.0..25.0)).sum::<f64>());
                let [lon, lat] = to_degrees([point[0], point[1] + across_m]);
                let (kind, _, radii_m, exponent) = kinds.choose_weighted(&mut rng, |kind| kind.1)?.clone();
                scenario.observations.push(Observation {
                    time_s: start_s + VISIT_S * progress / 6.0,
                    robot,
                    kind,
                    position: Position::from_degrees(lat, lon)?,
                    radius_m: rng.random_range(radii_m),
                    importance: rng.random::<f32>().powf(exponent).max(0.01),
                    size_bytes: 8,
                });
            }
        }
    }
    scenario.observations.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(scenario)
}

//! What robots capture along their routes.

use anyhow::{Context, Result, ensure};
use cairn_model::grid::Position;
use cairn_model::value::{KindId, ValueModel};
use geo::{Destination, Haversine};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_distr::{Beta, Exp1};

use super::kinds::{Profile, read_profiles};
use super::routes::Route;
use super::{GenerateOptions, Purpose, create_rng, round_to_decimals};
use crate::scenario::{MAX_OBSERVATION_COUNT, Observation};

/// The largest distance from a robot to the centre of what it observes.
const SENSOR_RANGE_M: f64 = 60.0;

/// A Poisson process of captures with the configured mean byte rate.
pub struct CaptureModel {
    /// By kind, with the distribution of importance.
    profiles: Vec<(Profile, Beta<f64>)>,
    kind_distribution: WeightedIndex<f64>,
    mean_interval_s: f64,
}

impl CaptureModel {
    pub fn new(options: &GenerateOptions, model: &ValueModel) -> Result<Self> {
        let mut profiles = read_profiles(options.kinds.as_deref(), model)?;
        if options.size_follows_value {
            let bounds = profiles.iter().flat_map(|(profile, _)| profile.size_bytes);
            let size_bytes = [bounds.clone().min().unwrap_or(1), bounds.max().unwrap_or(1)];
            profiles.iter_mut().for_each(|(profile, _)| profile.size_bytes = size_bytes);
        }
        let kind_distribution = WeightedIndex::new(profiles.iter().map(|(profile, _)| profile.share))
            .context("at least one kind needs a positive share")?;
        let weighted_bytes: f64 =
            profiles.iter().map(|(profile, _)| profile.share * profile.compute_mean_bytes()).sum();
        let mean_interval_s = weighted_bytes / kind_distribution.total_weight() / (options.gb_per_day * 1e9 / 86_400.0);
        let count = options.robots as f64 * options.get_duration_s() / mean_interval_s;
        ensure!(
            count < MAX_OBSERVATION_COUNT as f64,
            "--robots, --hours and --gb-per-day give about {count:.0} observations; the limit is {MAX_OBSERVATION_COUNT}"
        );
        Ok(Self { profiles, kind_distribution, mean_interval_s })
    }

    pub fn generate_captures(&self, route: &Route, options: &GenerateOptions) -> Vec<Observation> {
        let mut captures: Vec<_> = self.iter_captures(route, options).collect();
        if options.size_follows_value {
            (0..self.profiles.len()).for_each(|index| sort_sizes_by_value(&mut captures, KindId(index as u8)));
        }
        captures
    }

    fn iter_captures(&self, route: &Route, options: &GenerateOptions) -> impl Iterator<Item = Observation> {
        let (mut rng, mut exact_s) = (create_rng(options.seed, Purpose::Captures, [route.robot.0.into(), 0]), 0.0);
        std::iter::from_fn(move || {
            exact_s += self.mean_interval_s * rng.sample::<f64, _>(Exp1);
            let time_s = Some(round_to_decimals(exact_s, 3)).filter(|time_s| *time_s < options.get_duration_s())?;
            let kind_index = rng.sample(&self.kind_distribution);
            let (Profile { size_bytes, radius_m, .. }, importance) = self.profiles[kind_index];
            let (bearing_deg, distance_m) = (rng.random_range(0.0..360.0), rng.random_range(0.0..SENSOR_RANGE_M));
            let (lon, lat) = Haversine.destination(route.interpolate_location(time_s), bearing_deg, distance_m).x_y();
            let [min_bytes, max_bytes] = size_bytes.map(f64::from);
            Some(Observation {
                time_s,
                robot: route.robot,
                kind: KindId(kind_index as u8),
                position: Position::from_degrees(round_to_decimals(lat, 6), round_to_decimals(lon, 6))
                    .expect("a destination has normalized coordinates"),
                radius_m: rng.random_range(radius_m[0]..=radius_m[1]).round() as f32,
                importance: round_to_decimals(rng.sample(importance), 3).max(0.001) as f32,
                size_bytes: (min_bytes * (max_bytes / min_bytes).powf(rng.random())).round() as u32,
            })
        })
    }
}

/// Permutes the sizes of the captures of `kind` so that they rise with importance times footprint.
fn sort_sizes_by_value(captures: &mut [Observation], kind: KindId) {
    let compute_value = |capture: &Observation| capture.importance * (capture.radius_m + SENSOR_RANGE_M as f32).powi(2);
    let mut members: Vec<_> = captures.iter_mut().filter(|capture| capture.kind == kind).collect();
    let mut sizes_bytes: Vec<_> = members.iter().map(|capture| capture.size_bytes).collect();
    sizes_bytes.sort_unstable();
    members.sort_by(|left, right| compute_value(left).total_cmp(&compute_value(right)));
    members.into_iter().zip(sizes_bytes).for_each(|(capture, size_bytes)| capture.size_bytes = size_bytes);
}

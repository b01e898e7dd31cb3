//! What robots capture along their routes.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_core::grid::{Position, Resolution, get_max_radius_m};
use cairn_core::value::{KindId, ValueModel};
use geo::{Destination, Haversine};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_distr::{Beta, Exp1};
use serde::Deserialize;

use super::routes::Route;
use super::{GenerateOptions, Purpose, create_rng, round_to_decimals};
use crate::scenario::{MAX_OBSERVATION_COUNT, Observation, parse_kinds};
use crate::table::read_text;

/// The largest distance from a robot to the centre of what it observes.
const SENSOR_RANGE_M: f64 = 60.0;
/// The sum of the parameters of the beta distribution of importance.
const IMPORTANCE_CONCENTRATION: f64 = 4.0;

/// Reads the `[kinds.NAME]` tables of `path`, or the default kinds.
pub fn read_value_model(path: Option<&Path>, resolution: Resolution) -> Result<ValueModel> {
    Ok(ValueModel { resolution, kinds: parse_kinds_file(path, parse_kinds)? })
}

fn parse_kinds_file<T>(path: Option<&Path>, parse: impl Fn(&str) -> Result<T>) -> Result<T> {
    match path {
        Some(path) => parse(&read_text(path)?).with_context(|| path.display().to_string()),
        None => parse(include_str!("kinds.toml")),
    }
}

#[derive(Deserialize)]
struct ProfileFile {
    kinds: HashMap<String, Profile>,
}

/// The optional keys of a kind's table.
#[derive(Clone, Copy, Deserialize)]
#[serde(default)]
struct Profile {
    /// Relative frequency.
    share: f64,
    /// Bounds of a log-uniform distribution.
    size_bytes: [u32; 2],
    /// Bounds of a uniform distribution.
    radius_m: [f64; 2],
    mean_importance: f64,
}

impl Default for Profile {
    fn default() -> Self {
        Self { share: 1.0, size_bytes: [50_000, 5_000_000], radius_m: [20.0, 150.0], mean_importance: 0.5 }
    }
}

impl Profile {
    /// Validates the profile, and returns its distribution of importance.
    fn build_importance(&self, max_radius_m: f64) -> Result<Beta<f64>> {
        let Self { share, size_bytes, radius_m, mean_importance: mean } = *self;
        ensure!((0.0..=1e9).contains(&share), "share {share} is outside 0 to 1e9");
        ensure!(size_bytes[0] > 0 && size_bytes.is_sorted(), "size_bytes {size_bytes:?} is not a positive [min, max]");
        let is_radius_valid = [0.0, radius_m[0], radius_m[1], max_radius_m].is_sorted();
        ensure!(is_radius_valid, "radius_m {radius_m:?} is not a [min, max] within 0 to {max_radius_m}");
        ensure!(mean > 0.0 && mean < 1.0, "mean_importance {mean} is not strictly between 0 and 1");
        Ok(Beta::new(mean * IMPORTANCE_CONCENTRATION, (1.0 - mean) * IMPORTANCE_CONCENTRATION)?)
    }

    fn compute_mean_bytes(&self) -> f64 {
        let [min, max] = self.size_bytes.map(f64::from);
        if min == max { min } else { (max - min) / (max / min).ln() }
    }
}

/// A Poisson process of captures with the configured mean byte rate.
pub struct CaptureModel {
    /// By kind, with the distribution of importance.
    profiles: Vec<(Profile, Beta<f64>)>,
    kind_distribution: WeightedIndex<f64>,
    mean_interval_s: f64,
}

impl CaptureModel {
    pub fn new(options: &GenerateOptions, model: &ValueModel) -> Result<Self> {
        let profiles: Vec<_> = parse_kinds_file(options.kinds.as_deref(), |text| {
            let file: ProfileFile = toml::from_str(text)?;
            let profiles = model.kinds.iter().map(|kind| {
                let profile = file.kinds.get(&kind.name).copied().unwrap_or_default();
                let importance = profile.build_importance(get_max_radius_m(model.resolution));
                Ok((profile, importance.with_context(|| format!("kind {:?}", kind.name))?))
            });
            profiles.collect()
        })?;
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

    pub fn generate_captures(&self, route: &Route, options: &GenerateOptions) -> impl Iterator<Item = Observation> {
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

//! The kinds file: each kind's value, and the distributions of its generated captures.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_model::grid::get_max_radius_m;
use cairn_model::value::ValueModel;
use cairn_operator::kinds::parse_kinds_file;
use rand_distr::Beta;
use serde::Deserialize;

/// The sum of the parameters of the beta distribution of importance.
const IMPORTANCE_CONCENTRATION: f64 = 4.0;

#[derive(Deserialize)]
struct ProfileFile {
    kinds: HashMap<String, Profile>,
}

/// The optional keys of a kind's table.
#[derive(Clone, Copy, Deserialize)]
#[serde(default)]
pub struct Profile {
    /// Relative frequency.
    pub share: f64,
    /// Bounds of a log-uniform distribution.
    pub size_bytes: [u32; 2],
    /// Bounds of a uniform distribution.
    pub radius_m: [f64; 2],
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

    pub fn compute_mean_bytes(&self) -> f64 {
        let [min, max] = self.size_bytes.map(f64::from);
        if min == max { min } else { (max - min) / (max / min).ln() }
    }
}

/// Returns the profile of each kind of `model`, with its distribution of importance.
pub fn read_profiles(path: Option<&Path>, model: &ValueModel) -> Result<Vec<(Profile, Beta<f64>)>> {
    parse_kinds_file(path, |text| {
        let file: ProfileFile = toml::from_str(text)?;
        let profiles = model.kinds.iter().map(|kind| {
            let profile = file.kinds.get(&kind.name).copied().unwrap_or_default();
            let importance = profile.build_importance(get_max_radius_m(model.resolution));
            Ok((profile, importance.with_context(|| format!("kind {:?}", kind.name))?))
        });
        profiles.collect()
    })
}

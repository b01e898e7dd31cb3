//! The kinds file: one `[kinds.NAME]` table per kind of observation.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cairn_model::grid::Resolution;
use cairn_model::observation::MAX_KIND_BYTES;
use cairn_model::value::{Kind, MAX_KIND_COUNT, MAX_WEIGHT, ValueModel};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use crate::table::read_text;

/// The fields of [`KindTable`].
const KEYS: [&str; 5] = ["weight", "half_life_s", "distinct", "max_age_s", "max_history_s"];
/// The keys that shape generated captures, so that one file serves a fleet and its scenarios.
const GENERATOR_KEYS: [&str; 4] = ["share", "size_bytes", "radius_m", "mean_importance"];

#[derive(Serialize, Deserialize)]
pub struct KindTable {
    weight: f64,
    half_life_s: f64,
    distinct: Option<bool>,
    max_age_s: Option<f64>,
    max_history_s: Option<f64>,
}

impl KindTable {
    /// Leaves out the keys that have their default values.
    pub fn from_kind(kind: &Kind) -> Self {
        let default = Kind::new(&kind.name, kind.weight, kind.half_life_s);
        Self {
            weight: kind.weight,
            half_life_s: kind.half_life_s,
            distinct: Some(kind.is_distinct).filter(|is_distinct| *is_distinct != default.is_distinct),
            max_age_s: Some(kind.max_age_s).filter(|max_age_s| *max_age_s != default.max_age_s),
            max_history_s: kind.max_history_s,
        }
    }
}

/// Reads the `[kinds.NAME]` tables of `path`, or the default kinds.
pub fn read_value_model(path: Option<&Path>, resolution: Resolution) -> Result<ValueModel> {
    Ok(ValueModel { resolution, kinds: parse_kinds_file(path, parse_kinds)? })
}

/// As [`read_value_model`], but the default kinds include the products of `cairn-ingest`, which scenarios do not capture.
pub fn read_fleet_value_model(path: Option<&Path>, resolution: Resolution) -> Result<ValueModel> {
    let mut model = read_value_model(path, resolution)?;
    if path.is_none() {
        model.kinds.extend(parse_kinds(include_str!("ingest_kinds.toml"))?);
    }
    Ok(model)
}

/// Returns `parse` of the text of `path`, or of the default kinds.
pub fn parse_kinds_file<T>(path: Option<&Path>, parse: impl Fn(&str) -> Result<T>) -> Result<T> {
    match path {
        Some(path) => parse(&read_text(path)?).with_context(|| path.display().to_string()),
        None => parse(include_str!("kinds.toml")),
    }
}

/// Parses the `[kinds.NAME]` tables of a kinds file or a `scenario.toml`. Any other key is probably misspelled.
fn parse_kinds(text: &str) -> Result<Vec<Kind>> {
    #[derive(Deserialize)]
    struct KindsFile<T> {
        kinds: IndexMap<String, T>,
        #[serde(flatten)]
        others: toml::Table,
    }
    let KindsFile::<toml::Table> { kinds, others } = toml::from_str(text)?;
    if let Some(key) = others.keys().next().filter(|_| !others.contains_key("duration_s")) {
        bail!("key {key:?} is unknown; the file has only [kinds.NAME] tables");
    }
    for (name, table) in &kinds {
        let is_known = |key: &&String| KEYS.iter().chain(&GENERATOR_KEYS).any(|known| known == key);
        if let Some(key) = table.keys().find(|key| !is_known(key)) {
            bail!("key {key:?} of kind {name:?} is unknown; expected {}", KEYS.join(", "));
        }
    }
    validate_kinds(toml::from_str::<KindsFile<KindTable>>(text)?.kinds)
}

pub fn validate_kinds(kinds: IndexMap<String, KindTable>) -> Result<Vec<Kind>> {
    let kind_count = kinds.len();
    ensure!((1..=MAX_KIND_COUNT).contains(&kind_count), "kinds has {kind_count} tables, not 1 to {MAX_KIND_COUNT}");
    let parse_kind = |(name, KindTable { weight, half_life_s, distinct, max_age_s, max_history_s }): (String, _)| {
        ensure!((1..=MAX_KIND_BYTES).contains(&name.len()), "kind {name:?} is not 1 to {MAX_KIND_BYTES} bytes long");
        ensure!(
            (0.0..=MAX_WEIGHT).contains(&weight),
            "weight {weight:?} of kind {name:?} is not a number from 0 to {MAX_WEIGHT:e}"
        );
        ensure!(half_life_s > 0.0, "half_life_s {half_life_s} of kind {name:?} is not a positive number");
        if let Some(max_age_s) = max_age_s {
            ensure!(max_age_s >= 0.0, "max_age_s {max_age_s} of kind {name:?} is not a non-negative number");
        }
        if let Some(max_history_s) = max_history_s {
            ensure!(max_history_s > 0.0, "max_history_s {max_history_s} of kind {name:?} is not a positive number");
        }
        Ok(Kind::new(name, weight, half_life_s).with_overrides(distinct, max_age_s).with_max_history(max_history_s))
    };
    kinds.into_iter().map(parse_kind).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_default_notes_have_a_limited_history() {
        let model = read_fleet_value_model(None, Resolution::Ten).unwrap();
        let limited = model.kinds.iter().filter_map(|kind| Some((&*kind.name, kind.max_history_s?)));
        assert_eq!(Vec::from_iter(limited), [("passability_note", 8.0 * 86_400.0)]);
    }

    #[test]
    fn max_history_s_is_positive_or_unlimited() {
        let parse_value = |line: &str| {
            let kinds = parse_kinds(&format!("[kinds.passability_note]\nweight = 3\nhalf_life_s = 60\n{line}"));
            kinds.map(|kinds| kinds[0].max_history_s).map_err(|error| error.to_string())
        };
        assert_eq!(
            ["", "max_history_s = inf", "max_history_s = 90"].map(parse_value),
            [None, None, Some(90.0)].map(Ok)
        );
        for value in ["0", "-1", "nan"] {
            let error = parse_value(&format!("max_history_s = {value}")).unwrap_err();
            assert!(error.contains("max_history_s") && error.contains("passability_note"), "{error}");
        }
    }

    #[test]
    fn a_kind_that_never_ages_has_numbers_that_json_can_hold() {
        for keys in ["half_life_s = inf", "half_life_s = 1e308", "half_life_s = inf\nmax_age_s = inf"] {
            let kinds = parse_kinds(&format!("[kinds.cliff]\nweight = 8\n{keys}")).unwrap();
            assert!(kinds[0].half_life_s.is_finite() && kinds[0].max_age_s.is_finite(), "{keys}");
            assert!(kinds[0].compute_value(1.0, 100.0 * 365.0 * 86_400.0) > 7.9, "{keys}");
        }
    }
}

//! `scenario.toml`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::DEFAULT_MAX_UNHEARD_STATIONS;
use cairn_model::grid::Resolution;
use cairn_model::value::{Kind, ValueModel};
use cairn_operator::kinds::{KindTable, validate_kinds};
use cairn_operator::table::read_text;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use super::{MAX_DURATION_S, add_seconds};

const DEFAULT_CYCLE_S: f64 = 6000.0;

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    pub name: String,
    pub start_at: Timestamp,
    pub duration_s: f64,
    /// Entries before this time do not count towards recall.
    pub warmup_s: f64,
    pub cycle_s: f64,
    /// States that the links cannot carry all data to every station, so that rule A of promise 5 does not apply.
    pub is_overloaded: bool,
    /// The simulator repeats the captures for this long before the start, as headers in the stations' archives.
    pub history_s: f64,
    /// The setting of the fleet's manifest.
    pub max_unheard_stations: usize,
    /// Its kinds are in file order.
    pub model: ValueModel,
}

/// Unknown keys are ignored, because the format allows additions.
#[derive(Serialize, Deserialize)]
struct SettingsFile {
    name: String,
    /// A string or a TOML date-time.
    start: toml::Value,
    duration_s: f64,
    warmup_s: f64,
    cell_resolution: u8,
    cycle_s: Option<f64>,
    is_overloaded: Option<bool>,
    history_s: Option<f64>,
    max_unheard_stations: Option<usize>,
    kinds: IndexMap<String, KindTable>,
}

impl Settings {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&read_text(path)?).with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> Result<Self> {
        let SettingsFile {
            name,
            start,
            duration_s,
            warmup_s,
            cell_resolution,
            cycle_s,
            is_overloaded,
            history_s,
            max_unheard_stations,
            kinds,
        } = toml::from_str(text)?;
        let start = start.as_str().map_or_else(|| start.to_string(), str::to_owned);
        let Ok(start_time) = start.trim().parse::<jiff::Timestamp>() else {
            bail!("start {start:?} is not a time with a UTC offset, such as \"2027-07-01T00:00:00Z\"");
        };
        let cycle_s = cycle_s.unwrap_or(DEFAULT_CYCLE_S);
        for (key, value) in [("duration_s", duration_s), ("cycle_s", cycle_s)] {
            ensure!((0.001..=MAX_DURATION_S).contains(&value), "{key} {value} is outside 0.001 to {MAX_DURATION_S}");
        }
        ensure!(warmup_s >= 0.0, "warmup_s {warmup_s} is not a non-negative number");
        let history_s = history_s.unwrap_or(0.0);
        ensure!(history_s >= 0.0, "history_s {history_s} is not a non-negative number");
        let max_unheard_stations = max_unheard_stations.unwrap_or(DEFAULT_MAX_UNHEARD_STATIONS);
        ensure!(max_unheard_stations > 0, "max_unheard_stations {max_unheard_stations} is not positive");
        let Ok(resolution) = Resolution::try_from(cell_resolution) else {
            bail!("cell_resolution {cell_resolution} is outside 0 to 15");
        };
        let model = ValueModel { resolution, kinds: validate_kinds(kinds)? };
        let is_overloaded = is_overloaded.unwrap_or(false);
        Ok(Self {
            name,
            start_at: start_time.as_millisecond(),
            duration_s,
            warmup_s,
            cycle_s,
            is_overloaded,
            history_s,
            max_unheard_stations,
            model,
        })
    }

    pub fn to_toml(&self) -> Result<String> {
        let to_table = |kind: &Kind| (kind.name.clone(), KindTable::from_kind(kind));
        Ok(toml::to_string(&SettingsFile {
            name: self.name.clone(),
            start: jiff::Timestamp::from_millisecond(self.start_at)?.to_string().into(),
            duration_s: self.duration_s,
            warmup_s: self.warmup_s,
            cell_resolution: self.model.resolution.into(),
            cycle_s: Some(self.cycle_s),
            is_overloaded: self.is_overloaded.then_some(true),
            history_s: Some(self.history_s).filter(|history_s| *history_s > 0.0),
            max_unheard_stations: Some(self.max_unheard_stations)
                .filter(|count| *count != DEFAULT_MAX_UNHEARD_STATIONS),
            kinds: self.model.kinds.iter().map(to_table).collect(),
        })?)
    }

    /// Returns the time that promise 5 allows for replication: two cycles.
    pub fn get_replication_limit_s(&self) -> f64 {
        2.0 * self.cycle_s
    }

    pub fn get_duration_ms(&self) -> i64 {
        self.to_timestamp(self.duration_s) - self.start_at
    }

    pub fn to_timestamp(&self, time_s: f64) -> Timestamp {
        add_seconds(self.start_at, time_s)
    }

    pub fn to_seconds(&self, time: Timestamp) -> f64 {
        time.saturating_sub(self.start_at) as f64 / 1000.0
    }
}

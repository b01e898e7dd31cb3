//! Arguments that queries and intents share.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, bail};
use cairn_client::{Client, Include, Route};
use cairn_operator::areas::read_geojson;
use cairn_operator::options::parse_time;
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};
use serde_json::Value;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("ground").required(true))]
pub struct Target {
    /// The name of one of the fleet's areas
    #[arg(long, group = "ground")]
    pub area: Option<String>,
    /// A GeoJSON file with one Polygon or MultiPolygon
    #[arg(long, value_name = "FILE", group = "ground")]
    geometry: Option<PathBuf>,
    /// A GeoJSON file with one LineString
    #[arg(long, value_name = "FILE", group = "ground", requires = "buffer_m")]
    route: Option<PathBuf>,
    /// The distance from the route, on each side, in metres
    #[arg(long, conflicts_with_all = ["area", "geometry"], requires = "route")]
    buffer_m: Option<f64>,
    /// When the robot passes each position of the route, separated by commas: RFC 3339, or durations from now
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["area", "geometry"], requires = "route")]
    times: Option<Vec<TimeArgument>>,
}

/// The optional members of an answer.
#[derive(clap::Args)]
pub struct Included {
    /// Also list the known scans that are not on board, whose ids `cairn intent set --ids` accepts
    #[arg(long)]
    missing: bool,
    /// Also list each cell's newest known captures
    #[arg(long)]
    cells: bool,
}

impl Included {
    pub fn list_members(&self) -> Option<Vec<Include>> {
        let members = self.missing.then_some(Include::Missing).into_iter().chain(self.cells.then_some(Include::Cells));
        Some(Vec::from_iter(members)).filter(|members| !members.is_empty())
    }
}

impl Target {
    pub fn read_geometry(&self) -> Result<Option<Value>> {
        self.geometry.as_deref().map(read_geojson).transpose()
    }

    pub async fn read_route(&self, client: &Client) -> Result<Option<Route>> {
        let (Some(path), Some(buffer_m)) = (&self.route, self.buffer_m) else { return Ok(None) };
        let mut route = Route { geometry: read_geojson(path)?, buffer_m, times: None };
        if let Some(times) = &self.times {
            // One reading of the node's clock keeps the relative times in order.
            let now = client.get_status().await?.time;
            route.times = Some(times.iter().map(|time| time.to_timestamp(now)).collect::<Result<_>>()?);
        }
        Ok(Some(route))
    }
}

#[derive(Clone, Copy)]
pub enum TimeArgument {
    Absolute(Timestamp),
    /// The start of a day in UTC.
    Date(Timestamp),
    /// Counts from the node's clock, which on a test cluster differs from this machine's.
    Relative(SignedDuration),
}

impl TimeArgument {
    /// Makes a relative time count backwards.
    pub fn into_past(self) -> Self {
        match self {
            Self::Relative(duration) => Self::Relative(-duration.abs()),
            absolute => absolute,
        }
    }

    /// Makes a date stand for its last millisecond.
    pub fn into_inclusive_end(self) -> Self {
        let Self::Date(start) = self else { return self };
        let last_offset = SignedDuration::from_hours(24) - SignedDuration::from_millis(1);
        Self::Absolute(start.checked_add(last_offset).unwrap_or(start))
    }

    pub async fn resolve_timestamp(self, client: &Client) -> Result<Timestamp> {
        match self {
            Self::Absolute(time) | Self::Date(time) => Ok(time),
            Self::Relative(_) => self.to_timestamp(client.get_status().await?.time),
        }
    }

    fn to_timestamp(self, now: Timestamp) -> Result<Timestamp> {
        match self {
            Self::Absolute(time) | Self::Date(time) => Ok(time),
            Self::Relative(duration) => Ok(now.checked_add(duration)?),
        }
    }
}

impl FromStr for TimeArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match (cairn_client::parse_end_time(text), parse_time(text), text.parse::<Span>()) {
            (Ok(time), ..) => Ok(Self::Absolute(time)),
            (_, Ok(start), _) => Ok(Self::Date(start)),
            // The parser of spans would take a time of day, such as 14:30:00, for a duration.
            (.., Ok(span)) if !text.contains(':') => {
                Ok(Self::Relative(span.to_duration(SpanRelativeTo::days_are_24_hours())?))
            }
            _ => bail!(
                "expected a time with an offset, such as 2027-07-01T12:00:00Z, a date, or a duration, such as 90m"
            ),
        }
    }
}

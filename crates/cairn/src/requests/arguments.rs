//! Arguments that queries and intents share.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use cairn_client::Client;
use cairn_operator::table::read_text;
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};
use serde_json::Value;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// The name of one of the fleet's areas
    #[arg(long)]
    pub area: Option<String>,
    /// A GeoJSON file with one Polygon or MultiPolygon
    #[arg(long, value_name = "FILE")]
    geometry: Option<PathBuf>,
}

impl Target {
    pub fn read_geometry(&self) -> Result<Option<Value>> {
        let Some(path) = &self.geometry else { return Ok(None) };
        serde_json::from_str(&read_text(path)?).with_context(|| format!("{} is not JSON", path.display()))
    }
}

#[derive(Clone, Copy)]
pub enum TimeArgument {
    Absolute(Timestamp),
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

    pub async fn resolve_timestamp(self, client: &Client) -> Result<Timestamp> {
        match self {
            Self::Absolute(time) => Ok(time),
            Self::Relative(duration) => Ok(client.get_status().await?.time.checked_add(duration)?),
        }
    }
}

impl FromStr for TimeArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match (text.parse(), text.parse::<Span>()) {
            (Ok(time), _) => Ok(Self::Absolute(time)),
            (_, Ok(span)) => Ok(Self::Relative(span.to_duration(SpanRelativeTo::days_are_24_hours())?)),
            _ => bail!("expected a time with an offset, such as 2027-07-01T12:00:00Z, or a duration, such as 90m"),
        }
    }
}

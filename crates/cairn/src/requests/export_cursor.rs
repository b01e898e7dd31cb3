//! The cursor of `cairn export`. A listing's cursor also passes the captures after `--until`, which a later export must list.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use jiff::{SignedDuration, Timestamp};

/// Both bounds are inclusive.
#[derive(Clone, Copy)]
pub struct CaptureInterval {
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
}

impl CaptureInterval {
    /// Returns the listing's parameter `datetime`.
    pub fn format_parameter(self) -> Option<String> {
        let format_bound = |bound: Option<Timestamp>| bound.map_or("..".into(), |time| time.to_string());
        self.since.or(self.until).map(|_| format!("{}/{}", format_bound(self.since), format_bound(self.until)))
    }
}

/// Its text is `LISTING_CURSOR`, or `LISTING_CURSOR@UNTIL_MS`.
#[derive(Clone, Default)]
pub struct ExportCursor {
    pub listing_cursor: String,
    pub until: Option<Timestamp>,
}

impl ExportCursor {
    /// Returns the part of `interval` that the export of this cursor has left out, if any.
    pub fn find_deferred_interval(&self, interval: CaptureInterval) -> Option<CaptureInterval> {
        let start = self.until?.checked_add(SignedDuration::from_millis(1)).ok()?;
        let since = interval.since.max(Some(start));
        (interval.until.is_none() || since <= interval.until).then_some(CaptureInterval { since, ..interval })
    }
}

impl fmt::Display for ExportCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.listing_cursor)?;
        self.until.map_or(Ok(()), |until| write!(formatter, "@{}", until.as_millisecond()))
    }
}

impl FromStr for ExportCursor {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let Some((listing_cursor, until_ms)) = text.split_once('@') else {
            return Ok(Self { listing_cursor: text.into(), until: None });
        };
        let until = until_ms.parse().ok().and_then(|until_ms| Timestamp::from_millisecond(until_ms).ok());
        let until = until.context("expected a cursor that an earlier export has printed")?;
        Ok(Self { listing_cursor: listing_cursor.into(), until: Some(until) })
    }
}

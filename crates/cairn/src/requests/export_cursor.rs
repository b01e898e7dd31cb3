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

/// One export, which has listed the arrivals up to `listing_cursor` that were captured up to `until`. Its text is
/// `LISTING_CURSOR`, or `LISTING_CURSOR@UNTIL_MS`.
#[derive(Clone)]
struct Checkpoint {
    listing_cursor: String,
    until: Option<Timestamp>,
}

/// The latest export, after the earlier ones that had later bounds, so the bounds decrease. Commas separate their texts.
#[derive(Clone, Default)]
pub struct ExportCursor(Vec<Checkpoint>);

impl ExportCursor {
    /// Returns the listing's cursor of the latest export.
    pub fn get_listing_cursor(&self) -> Option<String> {
        self.0.last().map(|checkpoint| checkpoint.listing_cursor.clone())
    }

    /// Returns the parts of `interval` that the latest export has left out, each with the listing's cursor of the last
    /// export that included it, if any.
    pub fn list_deferred_intervals(&self, interval: CaptureInterval) -> Vec<(CaptureInterval, Option<String>)> {
        let find_interval = |(index, checkpoint): (usize, &Checkpoint)| {
            let previous = self.0[..index].last();
            let start = checkpoint.until?.checked_add(SignedDuration::from_millis(1)).ok()?;
            let since = interval.since.max(Some(start));
            let until = interval.until.into_iter().chain(previous.and_then(|previous| previous.until)).min();
            let listing_cursor = previous.map(|previous| previous.listing_cursor.clone());
            (until.is_none() || since <= until).then_some((CaptureInterval { since, until }, listing_cursor))
        };
        self.0.iter().enumerate().filter_map(find_interval).collect()
    }

    /// Returns the cursor after a further export.
    pub fn add_export(mut self, listing_cursor: String, until: Option<Timestamp>) -> Self {
        self.0.retain(|checkpoint| until.is_some_and(|until| checkpoint.until.is_none_or(|bound| bound > until)));
        self.0.push(Checkpoint { listing_cursor, until });
        self
    }
}

impl fmt::Display for ExportCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_checkpoint = |Checkpoint { listing_cursor, until }: &Checkpoint| {
            until.map_or(listing_cursor.clone(), |until| format!("{listing_cursor}@{}", until.as_millisecond()))
        };
        formatter.write_str(&Vec::from_iter(self.0.iter().map(format_checkpoint)).join(","))
    }
}

impl FromStr for ExportCursor {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        text.split(',').try_fold(Self::default(), |cursor, text| {
            let Some((listing_cursor, until_ms)) = text.split_once('@') else {
                return Ok(cursor.add_export(text.into(), None));
            };
            let until = until_ms.parse().ok().and_then(|until_ms| Timestamp::from_millisecond(until_ms).ok());
            let until = until.context("expected a cursor that an earlier export has printed")?;
            Ok(cursor.add_export(listing_cursor.into(), Some(until)))
        })
    }
}

//! What remains of the marks that exceed the [limits](crate::index::mark_retention): one range of capture times for each
//! observation and correcting source.
//!
//! The operator can retract all corrections but any one, so exact marks would need unbounded space. The range tells that an
//! observation may still be corrected, unless retractions or a revocation void everything that it can stand for.

use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Retractions};
use rusqlite::Connection;

use super::StoredCorrection;
use crate::error::Result;
use crate::index::mark_retention::Mark;

pub struct ForgottenRange {
    pub predecessor: u64,
    source: NodeId,
    captured: RangeInclusive<Timestamp>,
}

impl ForgottenRange {
    /// The earliest correction is the first to be no longer dated in the future.
    pub fn to_correction(&self) -> StoredCorrection {
        StoredCorrection { predecessor_prefix: self.predecessor, successor: None, captured_at: *self.captured.start() }
    }

    /// Returns whether none of the corrections can apply.
    pub fn is_void(&self, retractions: &Retractions) -> bool {
        let is_unconfirmed = retractions.unconfirmed_sources.iter().any(|source| {
            source.node == self.source && source.contested_name.is_none() && source.confirmed_id_prefixes.is_empty()
        });
        self.is_retracted(retractions) || is_unconfirmed
    }

    fn is_retracted(&self, retractions: &Retractions) -> bool {
        let periods = retractions.periods.iter().filter(|(source, _)| *source == self.source);
        let mut time = *self.captured.start();
        while let Some((_, period)) = periods.clone().find(|(_, period)| period.contains(&time)) {
            time = period.end;
        }
        time > *self.captured.end()
    }
}

/// Returns all ranges. There is one only where a source has had over 16 corrections of one observation deleted.
pub fn list_ranges(connection: &Connection) -> Result<Vec<ForgottenRange>> {
    let read_row = |row: &rusqlite::Row| {
        let (predecessor, source, earliest_at, latest_at): (i64, u16, Timestamp, Timestamp) = row.try_into()?;
        let (predecessor, source) = (predecessor.cast_unsigned(), NodeId(source));
        Ok(ForgottenRange { predecessor, source, captured: earliest_at..=latest_at })
    };
    let sql = "SELECT predecessor, source, earliest_at, latest_at FROM forgotten_corrections";
    Ok(connection.prepare_cached(sql)?.query_map([], read_row)?.collect::<rusqlite::Result<_>>()?)
}

/// Extends the ranges by `marks`, and deletes those whose predecessors are not held. Returns whether any has changed.
pub fn update_ranges<'a>(connection: &Connection, marks: impl Iterator<Item = &'a Mark>) -> Result<bool> {
    let mut changed_count = connection.execute(
        "DELETE FROM forgotten_corrections WHERE NOT EXISTS (SELECT 1 FROM payloads WHERE id_prefix = predecessor)
             AND NOT EXISTS (SELECT 1 FROM headers WHERE id_prefix = predecessor)",
        [],
    )?;
    let mut statement = connection.prepare_cached(
        "INSERT INTO forgotten_corrections VALUES (?1, ?2, ?3, ?3)
         ON CONFLICT DO UPDATE SET earliest_at = min(earliest_at, ?3), latest_at = max(latest_at, ?3)
             WHERE ?3 NOT BETWEEN earliest_at AND latest_at",
    )?;
    for mark in marks {
        changed_count += statement.execute((mark.predecessor.cast_signed(), mark.source.0, mark.captured_at))?;
    }
    Ok(changed_count > 0)
}

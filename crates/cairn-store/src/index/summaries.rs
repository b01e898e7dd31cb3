//! The bounds of time, position and sequence per window of arrivals, stream and kind, with which a filtered listing skips
//! rows. Only stations write them. Rows never change or enter an old window, so a summary is never too narrow.

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, StreamId};
use rusqlite::{Connection, ToSql, params_from_iter};
use rustc_hash::FxHashMap;

use super::write::IndexChange;
use crate::error::{Result, StoreError};

/// The arrival numbers in a window. A listing scans one per read transaction; a longer one would delay checkpoints.
pub const WINDOW_ARRIVAL_COUNT: i64 = 100_000;
/// Finding this many rows through the index by alias takes about as long as scanning their window.
const MAX_LOOKUP_COUNT: i64 = WINDOW_ARRIVAL_COUNT / 4;
/// The condition that a summary may have rows that pass the listing's filter.
const MAY_MATCH: &str = "max_time >= :start AND min_time <= :end AND max_lat >= :south AND min_lat <= :north
    AND iif(:west <= :east, max_lon >= :west AND min_lon <= :east, max_lon >= :west OR min_lon <= :east)
    AND (:source IS NULL OR (summaries.stream >> 48) & 65535 = :source)
    AND (:kinds IS NULL OR summaries.kind IN (SELECT value FROM json_each(:kinds)))";

/// The least and the greatest of each column of [`WindowSummaries::add_row`].
type Bounds = [[i64; 2]; 4];

/// The summaries of one window, as its rows are added.
#[derive(Default)]
pub struct WindowSummaries {
    /// By stream and kind.
    bounds: FxHashMap<i64, Vec<(String, Bounds)>>,
}

impl WindowSummaries {
    /// `columns` are the capture time, the latitude, the longitude and the sequence.
    pub fn add_row(&mut self, stream: i64, kind: &str, columns: [i64; 4]) {
        let kinds = self.bounds.entry(stream).or_default();
        let Some((_, bounds)) = kinds.iter_mut().find(|(name, _)| name == kind) else {
            return kinds.push((kind.into(), columns.map(|value| [value; 2])));
        };
        for ([min, max], value) in bounds.iter_mut().zip(columns) {
            (*min, *max) = (value.min(*min), value.max(*max));
        }
    }

    /// The window has the arrivals from `first` to [`WINDOW_ARRIVAL_COUNT`] later.
    pub fn insert_rows(self, connection: &Connection, first: i64) -> Result<()> {
        let mut statement = connection.prepare("INSERT INTO summaries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
        for (stream, kinds) in self.bounds {
            for (kind, bounds) in kinds {
                let key: [&dyn ToSql; 4] = [&(first + WINDOW_ARRIVAL_COUNT), &stream, &kind, &first];
                let bounds = bounds.as_flattened().iter().map(|value| value as &dyn ToSql);
                statement.execute(params_from_iter(key.into_iter().chain(bounds)))?;
            }
        }
        Ok(())
    }
}

/// Summarizes the oldest window that lacks a summary, if it is complete.
pub fn summarize_window(change: &IndexChange) -> Result<()> {
    let sql = "SELECT min(arrival) FROM payloads WHERE arrival > (SELECT ifnull(max(last_arrival), 0) FROM summaries)";
    let first: Option<i64> = change.connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
    let Some(first) = first.filter(|first| first + WINDOW_ARRIVAL_COUNT <= change.state.generation) else {
        return Ok(());
    };
    let sql = "SELECT stream, kind, captured_at, lat_e7, lon_e7, sequence FROM payloads WHERE arrival BETWEEN ? AND ?";
    let (mut statement, mut summaries) = (change.connection.prepare(sql)?, WindowSummaries::default());
    let mut rows = statement.query([first, first + WINDOW_ARRIVAL_COUNT])?;
    while let Some(row) = rows.next()? {
        let kind = row.get_ref(1)?.as_str().map_err(StoreError::from_index_damage)?;
        summaries.add_row(row.get(0)?, kind, [row.get(2)?, row.get(3)?, row.get(4)?, row.get(5)?]);
    }
    summaries.insert_rows(change.connection, first)
}

/// Returns a superset of the payloads that were captured from `min_captured_at` on. Only rows without a summary are read.
pub fn list_recent_aliases(connection: &Connection, min_captured_at: Timestamp) -> Result<AliasSet> {
    let mut statement = connection.prepare(
        "SELECT stream, min_sequence, max_sequence FROM summaries WHERE max_time >= ?1 UNION ALL
         SELECT stream, min(sequence), max(sequence) FROM payloads
         WHERE arrival > (SELECT ifnull(max(last_arrival), 0) FROM summaries) AND captured_at >= ?1 GROUP BY +stream",
    )?;
    let (mut rows, mut aliases) = (statement.query([min_captured_at])?, AliasSet::new());
    while let Some(row) = rows.next()? {
        let (stream, first, last): (i64, u32, u32) = row.try_into()?;
        aliases.insert_stream(StreamId(stream.cast_unsigned()), (first..=last).collect());
    }
    Ok(aliases)
}

/// Returns an upper bound of the payloads' capture times before `end`, or `None` if there is no such payload.
pub fn find_latest_capture(connection: &Connection, end: Timestamp) -> Result<Option<Timestamp>> {
    let sql = "SELECT max(time) FROM (
         SELECT min(max_time, ?1 - 1) AS time FROM summaries WHERE min_time < ?1 UNION ALL
         SELECT captured_at FROM payloads
         WHERE arrival > (SELECT ifnull(max(last_arrival), 0) FROM summaries) AND captured_at < ?1)";
    Ok(connection.query_row(sql, [end], |row| row.get(0))?)
}

/// Returns a cursor, not below `cursor`, that skips no match of the listing's named `filter_parameters`.
pub fn skip_windows(connection: &Connection, filter_parameters: &[(&str, &dyn ToSql)], cursor: i64) -> Result<i64> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT max(:cursor, coalesce(
             (SELECT first_arrival - 1 FROM summaries WHERE last_arrival > :cursor AND {MAY_MATCH}
              ORDER BY last_arrival LIMIT 1),
             (SELECT max(last_arrival) FROM summaries), 0))"
    ))?;
    Ok(statement.query_row(&*[filter_parameters, &[(":cursor", &cursor)]].concat(), |row| row.get(0))?)
}

/// Returns the SQL condition for the arrivals from `:first` to `:last`, which are among the `parameters` of the filter.
/// Where their summaries leave few rows that may match, it finds those through the index by alias.
pub fn build_window_condition(connection: &Connection, parameters: &[(&str, &dyn ToSql)]) -> Result<String> {
    let selection = format!("last_arrival BETWEEN :first AND :last + {WINDOW_ARRIVAL_COUNT} AND {MAY_MATCH}");
    let mut is_selective = connection.prepare_cached(&format!(
        "SELECT 1 WHERE (SELECT max(last_arrival) FROM summaries) >= :last
             AND (SELECT total(max_sequence - min_sequence + 1) FROM summaries WHERE {selection}) <= {MAX_LOOKUP_COUNT}"
    ))?;
    if !is_selective.exists(parameters)? {
        return Ok("arrival BETWEEN :first AND :last".into());
    }
    Ok(format!(
        "arrival IN (SELECT own.arrival FROM summaries CROSS JOIN payloads AS own USING (stream) WHERE {selection}
                     AND own.sequence BETWEEN min_sequence AND max_sequence AND +own.arrival BETWEEN :first AND :last)"
    ))
}

//! The tables of [runs](cairn_model::item_run), and what each change of the spatial index does to them. Only an
//! archive has them.
//!
//! In every snapshot, a run that is not stale and its rows of `unsealed_rows` together stand for all rows of their key and
//! period. A new row is listed in `unsealed_rows`. Anything that changes the meaning of an entry makes its run stale.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::grid::Tile;
use cairn_model::item_run::{Run, RunHeader};
use prost::Message;
use rusqlite::{Connection, params};
use rustc_hash::FxHashMap;

use super::corrections::decode_prefixes;
use super::tiles::{Holding, decode_keys};
use crate::error::{Result, StoreError};

/// With its overhead, a row of this size fills one page of the index, and needs no overflow page.
pub const RUN_PAGE_BYTES: usize = 4032;

pub type Period = RangeInclusive<Timestamp>;

/// A row of `tile_runs`.
#[derive(Clone)]
pub struct StoredRun {
    pub period: Period,
    /// The rows of `tiles` in `period`, when it was built or declared.
    pub row_count: i64,
    pub is_stale: bool,
    pub change_count: i64,
    pub last_arrival: i64,
    pub retraction_hash: i64,
    pub first_page: i64,
    pub header: RunHeader,
}

/// Identifies a row of `tiles` or `header_tiles` under some key.
#[derive(Clone, Copy)]
pub struct RowKey {
    pub holding: Holding,
    pub captured_at: Timestamp,
    pub arrival: i64,
}

/// Returns the runs of `key` that end at or after `since`, oldest first.
pub fn list_runs(connection: &Connection, key: Tile, since: Timestamp) -> Result<Vec<StoredRun>> {
    let mut statement = connection.prepare_cached(
        "SELECT first_at, last_at, row_count, is_stale, change_count, last_arrival, retraction_hash, first_page, header
         FROM tile_runs WHERE tile = ? AND last_at >= ? ORDER BY last_at",
    )?;
    let decode_row = |row: &rusqlite::Row| {
        let header_bytes = row.get_ref(8)?.as_blob().map_err(StoreError::from_index_damage)?;
        Ok(StoredRun {
            period: row.get(0)?..=row.get(1)?,
            row_count: row.get(2)?,
            is_stale: row.get(3)?,
            change_count: row.get(4)?,
            last_arrival: row.get(5)?,
            retraction_hash: row.get(6)?,
            first_page: row.get(7)?,
            header: RunHeader::decode(header_bytes).map_err(StoreError::from_index_damage)?,
        })
    };
    statement.query_and_then([key.0.cast_signed(), since], decode_row)?.collect()
}

/// Returns about how many rows the runs of `keys` have from `since` on, as if their times were evenly spread. The period of
/// a key's first run has no start, so it counts from the key's first row.
pub fn count_sealed_rows<'a>(
    connection: &Connection,
    keys: impl IntoIterator<Item = &'a Tile>,
    since: Timestamp,
) -> Result<usize> {
    let mut statement = connection.prepare_cached(
        "SELECT total(row_count * iif(first_at >= ?2, 1, min(1, (last_at + 1.0 - ?2)
             / (last_at + 1.0 - max(first_at, (SELECT min(captured_at) FROM tiles WHERE tile = ?1))))))
         FROM tile_runs WHERE tile = ?1 AND last_at >= ?2",
    )?;
    let count_rows =
        |key: &Tile| Ok(statement.query_row([key.0.cast_signed(), since], |row| row.get::<_, f64>(0))? as usize);
    keys.into_iter().map(count_rows).sum()
}

/// Returns the key and the [`RowKey`] of each row of `tiles` that has the id `id_prefix`.
pub fn list_payload_rows(connection: &Connection, id_prefix: u64) -> Result<Vec<(Tile, RowKey)>> {
    let sql = "SELECT captured_at, arrival, all_tiles FROM payloads WHERE id_prefix = ?";
    let (mut statement, mut found) = (connection.prepare_cached(sql)?, Vec::new());
    for row in statement.query_map([id_prefix.cast_signed()], |row| <(_, _, Vec<u8>)>::try_from(row))? {
        let (captured_at, arrival, all_tiles) = row?;
        found.extend(
            decode_keys(&all_tiles).map(|key| (key, RowKey { holding: Holding::Payload, captured_at, arrival })),
        );
    }
    Ok(found)
}

/// Returns the id prefixes that each successor among the payloads and headers `arrivals` supersedes. The number of searches is
/// at most the smaller of the numbers of arrivals and of successors.
pub fn find_predecessors(connection: &Connection, mut arrivals: Vec<i64>) -> Result<FxHashMap<i64, Vec<u64>>> {
    let mut statement = connection.prepare_cached("SELECT arrival, predecessors FROM successors WHERE arrival >= ?")?;
    arrivals.sort_unstable();
    let (mut remaining, mut found) = (&arrivals[..], FxHashMap::default());
    while let Some(first) = remaining.first()
        && let Some(row) = statement.query([first])?.next()?
    {
        let arrival: i64 = row.get(0)?;
        let (passed, rest) = remaining.split_at(remaining.partition_point(|other| *other <= arrival));
        remaining = rest;
        if passed.last() == Some(&arrival) {
            found.insert(arrival, decode_prefixes(row.get_ref(1)?.as_blob().unwrap_or_default()).collect());
        }
    }
    Ok(found)
}

/// Returns the [`RunHeader::build_id`] of the run of `key` that ends at `last_at`.
pub fn find_build_id(connection: &Connection, key: Tile, last_at: Timestamp) -> Result<Option<u64>> {
    let mut statement = connection.prepare_cached("SELECT header FROM tile_runs WHERE tile = ? AND last_at = ?")?;
    let mut rows = statement.query([key.0.cast_signed(), last_at])?;
    let Some(row) = rows.next()? else { return Ok(None) };
    let header_bytes = row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?;
    Ok(Some(RunHeader::decode(header_bytes).map_err(StoreError::from_index_damage)?.build_id))
}

/// Fails a build of the run of `captured_at` that is in progress.
fn count_change(connection: &Connection, key: Tile, captured_at: Timestamp, makes_stale: bool) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "UPDATE tile_runs SET change_count = change_count + 1, is_stale = is_stale OR ?3
         WHERE tile = ?1 AND last_at = (SELECT min(last_at) FROM tile_runs WHERE tile = ?1 AND last_at >= ?2)",
    )?;
    statement.execute((key.0.cast_signed(), captured_at, makes_stale))?;
    Ok(())
}

fn is_sealed(connection: &Connection, key: Tile, captured_at: Timestamp) -> Result<bool> {
    let sql = "SELECT 1 FROM tile_runs WHERE tile = ? AND last_at >= ?";
    Ok(connection.prepare_cached(sql)?.exists([key.0.cast_signed(), captured_at])?)
}

fn to_columns(key: Tile, row: RowKey) -> (i64, bool, Timestamp, i64) {
    (key.0.cast_signed(), row.holding == Holding::Header, row.captured_at, row.arrival)
}

fn insert_unsealed_row(connection: &Connection, key: Tile, row: RowKey) -> Result<()> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO unsealed_rows VALUES (?, ?, ?, ?)")?
        .execute(to_columns(key, row))?;
    Ok(())
}

/// Call it for each new `row` of the observation `id_prefix`.
pub fn record_insertion(connection: &Connection, key: Tile, row: RowKey, id_prefix: u64) -> Result<()> {
    if !is_sealed(connection, key, row.captured_at)? {
        return Ok(());
    }
    let payload_rows = list_payload_rows(connection, id_prefix)?;
    let has_other_payload =
        payload_rows.iter().any(|(other_key, other)| *other_key == key && other.arrival != row.arrival);
    match row.holding {
        _ if !has_other_payload => insert_unsealed_row(connection, key, row),
        // A run may have the id under its other alias.
        Holding::Payload => count_change(connection, key, row.captured_at, true),
        // It matters only once the payload is deleted, which makes the run stale.
        Holding::Header => Ok(()),
    }
}

/// Call it for each new payload of the observation `id_prefix`, with its `keys`. A run under another key may have that id.
pub fn record_repeat(connection: &Connection, id_prefix: u64, keys: &BTreeSet<Tile>) -> Result<()> {
    let mut rows = list_payload_rows(connection, id_prefix)?.into_iter().filter(|(key, _)| !keys.contains(key));
    rows.try_for_each(|(key, row)| record_deletion(connection, key, row.captured_at))
}

/// Call it for each deleted row of `tiles`.
pub fn record_deletion(connection: &Connection, key: Tile, captured_at: Timestamp) -> Result<()> {
    if is_sealed(connection, key, captured_at)? { count_change(connection, key, captured_at, true) } else { Ok(()) }
}

/// Call it for each id that a new successor names.
pub fn record_correction(connection: &Connection, predecessor_prefix: u64) -> Result<()> {
    for (key, row) in list_payload_rows(connection, predecessor_prefix)? {
        let sql = "SELECT 1 FROM unsealed_rows WHERE tile = ? AND is_header = ? AND captured_at = ? AND arrival = ?";
        let is_unsealed = connection.prepare_cached(sql)?.exists(to_columns(key, row))?;
        count_change(connection, key, row.captured_at, !is_unsealed)?;
    }
    Ok(())
}

/// Deletes the runs that end in `period`, and returns the sum of their `change_count`.
fn delete_runs(connection: &Connection, key: Tile, period: &Period) -> Result<i64> {
    let values = [key.0.cast_signed(), *period.start(), *period.end()];
    let mut statement = connection.prepare(
        "DELETE FROM tile_runs WHERE tile = ? AND last_at BETWEEN ? AND ? RETURNING first_page, page_count, change_count",
    )?;
    let deleted: Vec<(i64, i64, i64)> = statement.query_map(values, |row| row.try_into())?.collect::<Result<_, _>>()?;
    for (first_page, page_count, _) in &deleted {
        connection.execute("DELETE FROM run_pages WHERE page >= ?1 AND page < ?1 + ?2", [first_page, page_count])?;
    }
    Ok(deleted.iter().map(|(_, _, change_count)| change_count).sum())
}

/// Replaces the runs that end in one of `periods` by a stale one for each, with its number of rows. The result must leave no
/// gap after the earliest time. From now on, the changes in those periods are recorded.
pub fn declare_runs(connection: &Connection, key: Tile, periods: &[(Period, i64)]) -> Result<()> {
    for (period, row_count) in periods {
        delete_runs(connection, key, period)?;
        connection.execute(
            "INSERT INTO tile_runs (tile, last_at, first_at, row_count) VALUES (?, ?, ?, ?)",
            [key.0.cast_signed(), *period.end(), *period.start(), *row_count],
        )?;
    }
    Ok(())
}

/// A run that was built from one snapshot, for the period of one or more stored runs.
pub struct BuiltRun {
    pub key: Tile,
    pub period: Period,
    pub row_count: i64,
    /// The sum over the runs that it replaces, in that snapshot.
    pub change_count: i64,
    pub last_arrival: i64,
    pub retraction_hash: i64,
    pub run: Run,
    pub unsealed_rows: Vec<RowKey>,
}

/// Replaces the runs of the period of `built`. If one of those has changed since its snapshot, the new one is stale.
pub fn store_run(connection: &Connection, built: &BuiltRun) -> Result<()> {
    let (tile, (first_at, last_at)) = (built.key.0.cast_signed(), built.period.clone().into_inner());
    if delete_runs(connection, built.key, &built.period)? != built.change_count {
        return declare_runs(connection, built.key, &[(built.period.clone(), built.row_count)]);
    }
    let first_page: i64 =
        connection.query_row("SELECT ifnull(max(page), 0) + 1 FROM run_pages", [], |row| row.get(0))?;
    let mut statement = connection.prepare("INSERT INTO run_pages VALUES (?, ?)")?;
    let pages = built.run.bytes.chunks(RUN_PAGE_BYTES);
    let page_count = pages.len() as i64;
    (first_page..).zip(pages).try_for_each(|values| statement.execute(values).map(drop))?;
    let BuiltRun { row_count, last_arrival, retraction_hash, .. } = built;
    let header = built.run.header.encode_to_vec();
    connection.execute(
        "INSERT INTO tile_runs VALUES (?, ?, ?, ?, 0, 0, ?, ?, ?, ?, ?)",
        params![tile, last_at, first_at, row_count, last_arrival, retraction_hash, first_page, page_count, header],
    )?;
    connection.execute(
        "DELETE FROM unsealed_rows WHERE tile = ? AND is_header IN (0, 1) AND captured_at BETWEEN ? AND ? AND arrival <= ?",
        [tile, first_at, last_at, *last_arrival],
    )?;
    built.unsealed_rows.iter().try_for_each(|row| insert_unsealed_row(connection, built.key, *row))
}

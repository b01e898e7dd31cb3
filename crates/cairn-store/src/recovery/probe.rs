//! Finding, at a start, the rows whose records are gone: a segment file is missing, truncated, zeroed or replaced.
//!
//! The length of every segment file is compared with the rows in it, and a sample of heads is read. A segment in which
//! one of those fails has all its heads read. Damage inside a payload is left to reads and to the scrub.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rusqlite::Connection;

use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, select_rows};
use crate::packs::FIRST_PACKED_ADDRESS;
use crate::payload_store::PayloadStore;
use crate::record::Records;
use crate::segments::SEGMENT_BYTES;

/// Reading this many heads takes about 2 s on a rotating disk.
const SAMPLED_ROW_COUNT: u64 = 256;

/// A row whose head could not be verified.
pub struct MissingRow {
    pub row: PayloadRow,
    /// The read failed with a media error, so the record may be intact.
    pub is_unreadable: bool,
}

/// `is_exhaustive` reads every head, for an index that may be older than the segments.
pub fn find_rows_without_records(
    connection: &Connection,
    records: &Records,
    is_exhaustive: bool,
) -> Result<Vec<MissingRow>> {
    let Some(last_row) = find_row_below(connection, FIRST_PACKED_ADDRESS)? else { return Ok(Vec::new()) };
    let end_address = last_row.location.get_end_address();
    let start_address =
        select_rows(connection, "ORDER BY address LIMIT 1", [])?.pop().unwrap_or(last_row).location.address;
    let mut suspect_segments = BTreeSet::new();
    let step_bytes = (end_address - start_address).div_ceil(SAMPLED_ROW_COUNT);
    for index in 1..=SAMPLED_ROW_COUNT {
        if let Some(row) = find_row_below(connection, start_address + index * step_bytes)?
            && let Some(MissingRow { row, .. }) = probe_head(records, row)?
        {
            suspect_segments.insert(row.location.address / SEGMENT_BYTES);
        }
    }
    let (mut missing_rows, mut probed_rows) = (BTreeMap::new(), Vec::new());
    for segment in start_address / SEGMENT_BYTES..end_address.div_ceil(SEGMENT_BYTES) {
        let (file_addresses, absent_rows) = examine_segment(connection, records, segment)?;
        missing_rows.extend(absent_rows.into_iter().map(|row| (row.arrival, MissingRow { row, is_unreadable: false })));
        if is_exhaustive || suspect_segments.contains(&segment) {
            probed_rows.extend(probe_heads(records, select_range(connection, file_addresses)?)?);
        }
    }
    let partial_rows = select_rows(connection, "INDEXED BY partial_payloads WHERE chunks IS NOT NULL", [])?;
    for missing in probed_rows.into_iter().chain(probe_heads(records, partial_rows)?) {
        missing_rows.entry(missing.row.arrival).or_insert(missing);
    }
    Ok(missing_rows.into_values().collect())
}

/// Returns the rows whose records reach into a missing or truncated file. One that crosses two such files is repeated.
pub fn find_rows_beyond_files(connection: &Connection, records: &Records) -> Result<Vec<PayloadRow>> {
    let last_row = find_row_below(connection, FIRST_PACKED_ADDRESS)?;
    let mut rows = Vec::new();
    for segment in 0..last_row.map_or(0, |row| row.location.get_end_address().div_ceil(SEGMENT_BYTES)) {
        rows.extend(examine_segment(connection, records, segment)?.1);
    }
    Ok(rows)
}

/// Returns the addresses that the file of `segment` has, and the rows whose records reach beyond them in that segment.
fn examine_segment(connection: &Connection, records: &Records, segment: u64) -> Result<(Range<u64>, Vec<PayloadRow>)> {
    let addresses = segment * SEGMENT_BYTES..(segment + 1) * SEGMENT_BYTES;
    let (file_end, mut rows) = (addresses.start + records.segments.read_file_length(segment)?, Vec::new());
    if file_end < addresses.end {
        rows.extend(find_row_below(connection, file_end)?.filter(|row| row.get_held_end() > file_end));
        rows.extend(select_range(connection, file_end..addresses.end)?);
    }
    Ok((addresses.start..file_end, rows))
}

fn find_row_below(connection: &Connection, address: u64) -> Result<Option<PayloadRow>> {
    Ok(select_rows(connection, "WHERE address < ? ORDER BY address DESC LIMIT 1", [address.cast_signed()])?.pop())
}

fn select_range(connection: &Connection, addresses: Range<u64>) -> Result<Vec<PayloadRow>> {
    let parameters = [addresses.start, addresses.end].map(u64::cast_signed);
    select_rows(connection, "WHERE address >= ? AND address < ? ORDER BY address", parameters)
}

fn probe_heads(records: &Records, rows: Vec<PayloadRow>) -> Result<Vec<MissingRow>> {
    rows.into_iter().filter_map(|row| probe_head(records, row).transpose()).collect()
}

/// Returns `None` if the head is intact.
fn probe_head(records: &Records, row: PayloadRow) -> Result<Option<MissingRow>> {
    let result = match records.read_head(&row.location) {
        Err(StoreError::Corrupt(_)) => records.bypass_cache(0).read_head(&row.location),
        result => result,
    };
    match result {
        Ok(_) => Ok(None),
        Err(error) if error.is_unreadable_record() => {
            Ok(Some(MissingRow { row, is_unreadable: error.is_media_error() }))
        }
        Err(error) => Err(error),
    }
}

//! The gaps: address ranges that no row of the index claims, and that a start has to examine.

use std::ops::Range;

use rusqlite::Connection;

use crate::error::Result;
use crate::index::damage::read_damaged_ranges;
use crate::index::row::visit_rows;
use crate::packs::FIRST_PACKED_ADDRESS;
use crate::rebuild::read_unexamined_state;
use crate::record::Records;

pub struct Gaps {
    /// Sorted and disjoint. Each starts on an aligned address.
    pub ranges: Vec<Range<u64>>,
    /// No record, indexed or not, extends beyond this address.
    pub end_address: u64,
}

/// Sorts `ranges`, and joins those that overlap or touch.
pub fn merge_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let is_joined = next.start <= merged.end;
        if is_joined {
            merged.end = merged.end.max(next.end);
        }
        is_joined
    });
    ranges
}

/// Returns those of the sorted, disjoint `ranges` that overlap `range`.
pub fn find_overlapping<'a>(ranges: &'a [Range<u64>], range: &Range<u64>) -> &'a [Range<u64>] {
    let later = &ranges[ranges.partition_point(|other| other.end <= range.start)..];
    &later[..later.partition_point(|other| other.start < range.end)]
}

/// Returns the parts of `range` that none of the sorted, disjoint `excluded` covers.
pub fn subtract_ranges(range: &Range<u64>, excluded: &[Range<u64>]) -> Vec<Range<u64>> {
    let (mut parts, mut start) = (Vec::new(), range.start);
    for other in find_overlapping(excluded, range) {
        parts.push(start..other.start);
        start = other.end;
    }
    parts.push(start..range.end);
    parts.retain(|part| !part.is_empty());
    parts
}

/// Returns the addresses of the deleted records whose holes may not be durable, sorted by their start.
pub fn read_tombstones(connection: &Connection, records: &Records) -> Result<Vec<Range<u64>>> {
    let decode_row = |row: &rusqlite::Row| {
        let (start, end): (i64, i64) = row.try_into()?;
        Ok(start.cast_unsigned()..end.cast_unsigned().next_multiple_of(records.alignment_bytes))
    };
    connection.prepare("SELECT * FROM tombstones ORDER BY address")?.query_and_then([], decode_row)?.collect()
}

/// Returns the gaps from `start_address` on, and below it those in tombstones, in damaged ranges, and that the
/// builder of the index has left unexamined.
pub fn find_gaps(connection: &Connection, records: &Records, start_address: u64) -> Result<Gaps> {
    let mut spans = read_tombstones(connection, records)?;
    spans.extend(read_damaged_ranges(connection)?.into_iter().map(|range| range.addresses));
    spans.push(start_address..FIRST_PACKED_ADDRESS);
    let mut file_end = records.segments.find_end_address()?.next_multiple_of(records.alignment_bytes);
    if let Some(unexamined) = read_unexamined_state(connection)? {
        spans.extend(unexamined.iter_gaps());
        // A partial record may claim the addresses up to there.
        file_end = file_end.max(unexamined.end_address);
    }
    let (mut ranges, mut end_address) = (Vec::new(), file_end.max(start_address));
    for span in merge_ranges(spans) {
        let mut claimed_end = span.start;
        let parameters = [span.start, span.end].map(u64::cast_signed);
        visit_rows(connection, "WHERE address >= ? AND address < ? ORDER BY address", parameters, |row| {
            let claimed = records.get_range(&row.location);
            if claimed_end < claimed.start {
                ranges.push(claimed_end..claimed.start);
            }
            claimed_end = claimed.end;
            end_address = end_address.max(claimed.end);
        })?;
        if claimed_end < span.end.min(file_end) {
            ranges.push(claimed_end..span.end.min(file_end));
        }
    }
    Ok(Gaps { ranges, end_address })
}

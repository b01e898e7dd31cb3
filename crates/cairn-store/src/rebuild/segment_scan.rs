//! Finding and verifying the whole records of the segments on many threads.
//!
//! Each thread takes a slice of the addresses, and finds the records that start in it. A slice usually begins inside a
//! record, whose payload may imitate another. Such a find overlaps its predecessor, and is dropped. Whatever it has hidden
//! lies in a gap, which the recovery searches again.

use std::ops::Range;

use cairn_model::observation::MAX_PAYLOAD_BYTES;

use crate::error::Result;
use crate::index::row::PayloadRow;
use crate::payload_store::PayloadStore;
use crate::record::{RecordHead, Records};

const MIN_TAIL_BYTES: u64 = 1 << 20;
/// Up to this mean size of its records, a slice is read whole for its heads.
const MAX_READ_THROUGH_BYTES: u64 = 32 << 10;

/// Returns an aligned address after every record in the segments. The last one may be partial, and end after its file.
pub fn find_records_end(records: &Records) -> Result<u64> {
    let records = records.bypass_cache(u64::MAX);
    let file_end = records.segments.find_end_address()?.next_multiple_of(records.alignment_bytes);
    let mut tail_bytes = MIN_TAIL_BYTES;
    loop {
        let (mut addresses, mut claimed_end) = (file_end.saturating_sub(tail_bytes)..file_end, None);
        while let Some(prefix) = records.find_prefix(addresses.clone(), &mut Vec::new())? {
            addresses.start = prefix.location.address + records.alignment_bytes;
            claimed_end = claimed_end.max(Some(records.get_range(&prefix.location).end));
        }
        if claimed_end.is_some() || tail_bytes >= file_end.min(2 * u64::from(MAX_PAYLOAD_BYTES)) {
            return Ok(file_end.max(claimed_end.unwrap_or(0)));
        }
        tail_bytes *= 4;
    }
}

/// Divides the addresses below `end_address` into slices of up to `slice_bytes`, without the holes between them.
pub fn list_slices(records: &Records, end_address: u64, slice_bytes: u64) -> Result<Vec<Range<u64>>> {
    let mut slices = Vec::<Range<u64>>::new();
    while let Some(start) = records.find_aligned_data(slices.last().map_or(0, |slice| slice.end)..end_address)? {
        slices.push(start..end_address.min(start + slice_bytes));
    }
    Ok(slices)
}

/// Passes the whole records that start in `slice`, and end by `end_address`, to `visit`. It reads no payload of `listed_rows`,
/// which an earlier index had as whole, and which are in order of address.
pub fn visit_slice(
    records: &Records,
    slice: Range<u64>,
    end_address: u64,
    listed_rows: &[PayloadRow],
    mut visit: impl FnMut(RecordHead),
) -> Result<()> {
    let is_dense = listed_rows.len() as u64 * MAX_READ_THROUGH_BYTES > slice.end - slice.start;
    let (head_reader, scanner) =
        (records.bypass_cache(if is_dense { end_address } else { 0 }), records.bypass_cache(end_address));
    let read_head = |row: &PayloadRow| {
        head_reader.read_head(&row.location).ok().filter(|head| head.envelope.id().to_prefix() == row.id_prefix)
    };
    let mut address = slice.start;
    for listed in listed_rows.iter().filter_map(read_head).map(Some).chain([None]) {
        let gap_end = listed.as_ref().map_or(end_address, |head| head.location.address);
        while let Some(head) =
            scanner.find_record_starting_in(address..gap_end.min(slice.end), gap_end, &mut Vec::new())?
        {
            address = records.get_range(&head.location).end;
            visit(head);
        }
        if let Some(head) = listed {
            address = address.max(records.get_range(&head.location).end);
            if slice.contains(&head.location.address) {
                visit(head);
            }
        }
    }
    Ok(())
}

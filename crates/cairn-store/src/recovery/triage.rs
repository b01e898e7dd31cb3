//! Deciding what the bytes in a gap are, once its whole records have been adopted. This module only reads.
//!
//! In an ordinary gap they are the remains of unfinished writes, unless they show damage that no crash can cause. In a
//! **suspect** gap, where the index has lost rows, they count as acknowledged unless their head proves them to be cache.
//! Nothing is known of bytes that gave a media error or lie in a missing file, so those stay where they are.
//! Whatever is not returned as a [`Finding`] may be freed.

use std::ops::Range;

use cairn_model::alias::Alias;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::{LostPayload, StorageClass};
use roaring::RoaringBitmap;
use rusqlite::Connection;

use super::gaps::{find_overlapping, merge_ranges, read_tombstones, subtract_ranges};
use crate::error::Result;
use crate::index::damage::{DamagedRange, read_damaged_ranges};
use crate::index::row::find_row;
use crate::payload_store::PayloadStore;
use crate::record::{RecordHead, RecordPrefix, Records};
use crate::segments::{SECTOR_BYTES, SEGMENT_BYTES};

const READ_BLOCK_BYTES: u64 = 64 << 10;

pub enum Finding {
    /// A record whose `chunks` are intact, and whose other chunks were never written.
    Partial { head: Box<RecordHead>, chunks: RoaringBitmap },
    /// Bytes that may have been acknowledged. `loss` is set if they were a sole copy whose head is intact.
    Damaged { range: DamagedRange, loss: Option<LostPayload> },
    /// As `Damaged`, but not all of the record could be read, so it may be intact.
    Unread { range: DamagedRange, loss: Option<LostPayload> },
}

/// The chunks of one record, by state.
#[derive(Default)]
struct ChunkStates {
    intact: RoaringBitmap,
    /// Has a chunk with both data and a zeroed sector, as a power loss during its write leaves.
    has_torn: bool,
    /// Has a chunk that is wrong without any zeroed sector.
    has_damaged: bool,
    has_unreadable: bool,
}

/// What a range without an intact head holds.
#[derive(Default)]
struct HeadlessBytes {
    /// From the first to the last block that is unreadable or not zero.
    addresses: Option<Range<u64>>,
    /// The end of the last block that is not a hole. A payload may end in zeros.
    data_end: u64,
    has_unreadable: bool,
    has_nonce: bool,
}

pub struct Triage<'a> {
    connection: &'a Connection,
    records: &'a Records,
    has_sole_copies: bool,
    /// Every gap that starts below this address is suspect.
    suspect_end: u64,
    damaged_ranges: Vec<DamagedRange>,
    damaged_addresses: Vec<Range<u64>>,
    tombstone_addresses: Vec<u64>,
    deleted_addresses: Vec<Range<u64>>,
    /// Where the search for whole records met a media error; sorted and disjoint.
    unreadable_addresses: Vec<Range<u64>>,
}

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

impl<'a> Triage<'a> {
    pub fn new(
        connection: &'a Connection,
        records: &'a Records,
        has_sole_copies: bool,
        suspect_end: u64,
        unreadable_addresses: Vec<Range<u64>>,
    ) -> Result<Self> {
        let damaged_ranges = read_damaged_ranges(connection)?;
        let tombstones = read_tombstones(connection, records)?;
        Ok(Self {
            connection,
            records,
            has_sole_copies,
            suspect_end,
            damaged_addresses: merge_ranges(damaged_ranges.iter().map(|range| range.addresses.clone()).collect()),
            damaged_ranges,
            tombstone_addresses: tombstones.iter().map(|range| range.start).collect(),
            deleted_addresses: merge_ranges(tombstones),
            unreadable_addresses: merge_ranges(unreadable_addresses),
        })
    }

    /// Appends the findings of `gap`. The record of a partial payload may extend to `max_end_address`.
    pub fn examine_gap(&self, gap: &Range<u64>, max_end_address: u64, findings: &mut Vec<Finding>) -> Result<()> {
        let is_suspect = gap.start < self.suspect_end || !find_overlapping(&self.damaged_addresses, gap).is_empty();
        let mut address = gap.start;
        while let Some(prefix) = self.records.find_prefix(address..gap.end, &mut Vec::new())? {
            let claimed = self.records.get_range(&prefix.location);
            self.examine_headless(address..claimed.start, is_suspect, findings)?;
            address = claimed.end.min(gap.end);
            let fits = claimed.end <= max_end_address;
            findings.extend(self.examine_record(prefix, claimed.start..address, fits, is_suspect)?);
        }
        self.examine_headless(address..gap.end, is_suspect, findings)
    }

    fn examine_record(
        &self,
        prefix: RecordPrefix,
        addresses: Range<u64>,
        fits: bool,
        is_suspect: bool,
    ) -> Result<Option<Finding>> {
        let alias = prefix.location.alias;
        let is_custody = prefix.class == StorageClass::Custody;
        let is_sole_copy = self.has_sole_copies && is_custody;
        let row = find_row(self.connection, alias)?;
        let is_deleted = self.tombstone_addresses.binary_search(&addresses.start).is_ok();
        let is_unread = self.has_failed_read(&addresses);
        if is_deleted || row.as_ref().is_some_and(|row| row.is_whole()) || !(is_suspect || is_sole_copy || is_unread) {
            return Ok(None);
        }
        let loss = is_sole_copy.then(|| LostPayload { alias, id_prefix: Some(prefix.envelope.id().to_prefix()) });
        let claimed = self.records.get_range(&prefix.location);
        if is_suspect && is_custody && self.is_in_missing_file(claimed.end - 1)? {
            return Ok(Some(Finding::Unread { range: DamagedRange { addresses: claimed, alias: Some(alias) }, loss }));
        }
        let head = self.records.read_head(&prefix.location);
        let states = match &head {
            Ok(head) => self.read_chunk_states(head)?,
            Err(error) if error.is_unreadable_record() => {
                ChunkStates { has_torn: true, has_unreadable: error.is_media_error(), ..ChunkStates::default() }
            }
            Err(error) => return Err(error.clone()),
        };
        if is_unread || states.has_unreadable {
            return Ok(Some(Finding::Unread { range: DamagedRange { addresses, alias: Some(alias) }, loss }));
        }
        // Where a hole was not yet durable, an unfinished write shows older bytes in place of zeros.
        let may_be_stale = !find_overlapping(&self.deleted_addresses, &addresses).is_empty();
        if !is_suspect && (!states.has_damaged || may_be_stale) {
            return Ok(None);
        }
        let is_partial = !is_sole_copy && !states.has_torn && !states.has_damaged && !states.intact.is_empty();
        if is_partial && fits && row.is_none() {
            return Ok(Some(Finding::Partial { head: Box::new(head?), chunks: states.intact }));
        }
        let range = DamagedRange { addresses, alias: Some(alias) };
        Ok(is_custody.then_some(Finding::Damaged { range, loss }))
    }

    fn has_failed_read(&self, addresses: &Range<u64>) -> bool {
        !find_overlapping(&self.unreadable_addresses, addresses).is_empty()
    }

    fn is_in_missing_file(&self, address: u64) -> Result<bool> {
        Ok(self.records.segments.read_file_length(address / SEGMENT_BYTES)? == 0)
    }

    fn has_whole_row(&self, alias: Option<Alias>) -> Result<bool> {
        alias.map_or(Ok(false), |alias| Ok(find_row(self.connection, alias)?.is_some_and(|row| row.is_whole())))
    }

    fn read_chunk_states(&self, head: &RecordHead) -> Result<ChunkStates> {
        let size_bytes = head.location.size_bytes;
        let mut states = ChunkStates::default();
        for index in get_chunk_indexes(&(0..size_bytes)) {
            let offset = index * CHUNK_BYTES;
            let address = head.location.get_payload_address(offset);
            let mut chunk = vec![0; CHUNK_BYTES.min(size_bytes - offset) as usize];
            if !self.records.reader.read_readable_sectors(address, &mut chunk)?.is_empty() {
                states.has_unreadable = true;
            } else if head.hashes.verify_chunk(&chunk, offset, size_bytes) {
                states.intact.insert(index);
            } else if !is_zero(&chunk) {
                let first_sector_bytes = (address.next_multiple_of(SECTOR_BYTES) - address) as usize;
                let (first, rest) = chunk.split_at(first_sector_bytes.min(chunk.len()));
                let mut sectors =
                    rest.chunks(SECTOR_BYTES as usize).chain([first].into_iter().filter(|first| !first.is_empty()));
                if sectors.any(is_zero) {
                    states.has_torn = true;
                } else {
                    states.has_damaged = true;
                }
            }
        }
        Ok(states)
    }

    fn examine_headless(&self, addresses: Range<u64>, is_suspect: bool, findings: &mut Vec<Finding>) -> Result<()> {
        // The index may have known which records were here.
        let first_index = self.damaged_ranges.partition_point(|range| range.addresses.start < addresses.start);
        let known = self.damaged_ranges[first_index..].iter().take_while(|range| range.addresses.start < addresses.end);
        let mut ranges: Vec<_> = known
            .filter(|range| range.alias.is_some())
            .map(|range| DamagedRange {
                addresses: range.addresses.start..range.addresses.end.min(addresses.end),
                alias: range.alias,
            })
            .collect();
        let known_addresses = merge_ranges(ranges.iter().map(|range| range.addresses.clone()).collect());
        let unknown = subtract_ranges(&addresses, &known_addresses);
        ranges.extend(unknown.into_iter().map(|addresses| DamagedRange { addresses, alias: None }));
        for mut range in ranges {
            let bytes = self.read_headless_bytes(range.addresses.clone())?;
            let Some(addresses) = bytes.addresses else { continue };
            let is_unread = bytes.has_unreadable || self.has_failed_read(&range.addresses);
            if range.alias.is_none() {
                range.addresses = addresses.start..if is_unread { bytes.data_end } else { addresses.end };
            }
            let start = range.addresses.start;
            if is_unread {
                if !self.has_whole_row(range.alias)? {
                    findings.push(Finding::Unread { range, loss: None });
                }
            } else if is_suspect && start > 0 && start % SEGMENT_BYTES == 0 && self.is_in_missing_file(start - 1)? {
                // The head may be in that file. A range that reaches into it is kept until the file returns.
                range.addresses = start - self.records.alignment_bytes..bytes.data_end;
                findings.push(Finding::Unread { range, loss: None });
            } else if is_suspect || (bytes.has_nonce && self.has_sole_copies) {
                // A put writes its head last and within one page, so a crash never leaves a part of one.
                findings.push(Finding::Damaged { range, loss: None });
            }
        }
        Ok(())
    }

    fn read_headless_bytes(&self, mut addresses: Range<u64>) -> Result<HeadlessBytes> {
        let mut found = HeadlessBytes::default();
        while let Some(start) = self.records.find_aligned_data(addresses.clone())? {
            let mut block = vec![0; READ_BLOCK_BYTES.min(addresses.end - start) as usize];
            let is_readable = self.records.reader.read_readable_sectors(start, &mut block)?.is_empty();
            addresses.start = start + block.len() as u64;
            found.data_end = addresses.start;
            if !is_readable || !is_zero(&block) {
                found.addresses.get_or_insert(start..start).end = addresses.start;
            }
            found.has_unreadable |= !is_readable;
            found.has_nonce |= self.records.contains_nonce(&block);
        }
        Ok(found)
    }
}

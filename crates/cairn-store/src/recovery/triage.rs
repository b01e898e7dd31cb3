//! Deciding what the bytes in a gap are, once its whole records have been adopted. This module only reads.
//!
//! In an ordinary gap they are the remains of unfinished writes, unless they show damage that no crash can cause. In a
//! **suspect** gap, where the index has lost rows, they count as acknowledged unless their head proves them to be cache.
//! Whatever is not returned as a [`Finding`] may be freed.

use std::ops::Range;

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
use crate::segments::SECTOR_BYTES;

const READ_BLOCK_BYTES: u64 = 64 << 10;

pub enum Finding {
    /// A record whose `chunks` are intact, and whose other chunks were never written.
    Partial { head: Box<RecordHead>, chunks: RoaringBitmap },
    /// Bytes that may have been acknowledged. `loss` is set if they were a sole copy whose head is intact.
    Damaged { range: DamagedRange, loss: Option<LostPayload> },
}

/// The chunks of one record, by state.
#[derive(Default)]
struct ChunkStates {
    intact: RoaringBitmap,
    /// Has a chunk with both data and a zeroed sector, as a power loss during its write leaves.
    has_torn: bool,
    /// Has a chunk that is unreadable, or wrong without any zeroed sector.
    has_damaged: bool,
}

/// What a range without an intact head holds.
#[derive(Default)]
struct HeadlessBytes {
    /// From the first to the last block that is unreadable or not zero.
    addresses: Option<Range<u64>>,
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
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

impl<'a> Triage<'a> {
    pub fn new(
        connection: &'a Connection,
        records: &'a Records,
        has_sole_copies: bool,
        suspect_end: u64,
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
        })
    }

    /// Appends the findings of `gap`. The record of a partial payload may extend to `max_end_address`.
    pub fn examine_gap(&self, gap: &Range<u64>, max_end_address: u64, findings: &mut Vec<Finding>) -> Result<()> {
        let is_suspect = gap.start < self.suspect_end || !find_overlapping(&self.damaged_addresses, gap).is_empty();
        let mut address = gap.start;
        while let Some(prefix) = self.records.find_prefix(address..gap.end)? {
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
        if is_deleted || row.as_ref().is_some_and(|row| row.is_whole()) || !(is_suspect || is_sole_copy) {
            return Ok(None);
        }
        let loss = is_sole_copy.then(|| LostPayload { alias, id_prefix: Some(prefix.envelope.id().to_prefix()) });
        let head = self.records.read_head(&prefix.location);
        let states = match &head {
            Ok(head) => self.read_chunk_states(head)?,
            Err(error) if error.is_unreadable_record() => ChunkStates { has_torn: true, ..ChunkStates::default() },
            Err(error) => return Err(error.clone()),
        };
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

    fn read_chunk_states(&self, head: &RecordHead) -> Result<ChunkStates> {
        let size_bytes = head.location.size_bytes;
        let mut states = ChunkStates::default();
        for index in get_chunk_indexes(&(0..size_bytes)) {
            let offset = index * CHUNK_BYTES;
            let address = head.location.get_payload_address(offset);
            let mut chunk = vec![0; CHUNK_BYTES.min(size_bytes - offset) as usize];
            if !self.records.segments.read_readable_sectors(address, &mut chunk)? {
                states.has_damaged = true;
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
            // A put writes its head last and within one page, so a crash never leaves a part of one.
            let is_damage = is_suspect || bytes.has_unreadable || (bytes.has_nonce && self.has_sole_copies);
            if let Some(addresses) = bytes.addresses.filter(|_| is_damage) {
                if range.alias.is_none() {
                    range.addresses = addresses;
                }
                findings.push(Finding::Damaged { range, loss: None });
            }
        }
        Ok(())
    }

    fn read_headless_bytes(&self, mut addresses: Range<u64>) -> Result<HeadlessBytes> {
        let mut found = HeadlessBytes::default();
        while let Some(start) = self.records.find_aligned_data(addresses.clone())? {
            let mut block = vec![0; READ_BLOCK_BYTES.min(addresses.end - start) as usize];
            let is_readable = self.records.segments.read_readable_sectors(start, &mut block)?;
            addresses.start = start + block.len() as u64;
            if !is_readable || !is_zero(&block) {
                found.addresses.get_or_insert(start..start).end = addresses.start;
            }
            found.has_unreadable |= !is_readable;
            found.has_nonce |= self.records.contains_nonce(&block);
        }
        Ok(found)
    }
}

//! The record of one payload in the segments: prefix, envelope, chunk hashes and payload bytes.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use cairn_model::alias::Alias;
use cairn_model::chunk::{ChunkHashes, get_table_bytes};
use cairn_model::envelope::{Envelope, MAX_ENVELOPE_BYTES};
use cairn_model::fleet::Role;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::StorageClass;

use crate::directory::Identity;
use crate::error::{Result, StoreError};
use crate::segments::Segments;

/// Nonce (8), class (1), checksum (8) and envelope length (2).
const PREFIX_BYTES: usize = 19;
const CLASS_OFFSET: usize = 8;
/// Every other value means custody, so that damage to this byte cannot expose a sole copy to eviction.
const CACHE_MARK: u8 = 0xCA;
const CUSTODY_MARK: u8 = 0;
const SCAN_WINDOW_BYTES: u64 = 16 << 10;

/// Where the record of one alias is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub alias: Alias,
    pub address: u64,
    pub envelope_bytes: u16,
    pub size_bytes: u32,
}

impl Location {
    pub fn new(envelope: &Envelope, address: u64) -> Self {
        let (envelope_bytes, size_bytes) = (envelope.as_bytes().len() as u16, envelope.header().size_bytes);
        Self { alias: envelope.alias(), address, envelope_bytes, size_bytes }
    }

    pub fn get_payload_address(&self, offset: u32) -> u64 {
        let head_bytes = PREFIX_BYTES + usize::from(self.envelope_bytes) + get_table_bytes(self.size_bytes);
        self.address + head_bytes as u64 + u64::from(offset)
    }

    pub fn get_end_address(&self) -> u64 {
        self.get_payload_address(self.size_bytes)
    }
}

/// The verified part of a record that precedes its payload.
pub struct RecordHead {
    pub location: Location,
    /// The highest class that the payload ever had. Only recovery uses it.
    pub class: StorageClass,
    pub envelope: Envelope,
    pub hashes: ChunkHashes,
}

/// Returns 64 bits of a hash of `address` and `bytes`.
pub fn compute_checksum(address: u64, bytes: &[u8]) -> i64 {
    blake3::Hasher::new().update(&address.to_be_bytes()).update(bytes).finalize().as_bytes().as_slice().get_i64()
}

pub struct Records {
    pub segments: Segments,
    nonce: [u8; 8],
    /// A block where deletions must free whole blocks, and a sector on a station.
    pub alignment_bytes: u64,
}

impl Records {
    pub fn new(segments: Segments, identity: &Identity) -> Self {
        let alignment_bytes = if identity.role == Role::Station { 512 } else { 4096 };
        Self { segments, nonce: identity.nonce.to_be_bytes(), alignment_bytes }
    }

    pub fn get_range(&self, location: &Location) -> Range<u64> {
        location.address..location.get_end_address().next_multiple_of(self.alignment_bytes)
    }

    pub fn write_head(&self, head: &RecordHead) -> io::Result<()> {
        let (address, envelope) = (head.location.address, head.envelope.as_bytes());
        let mut bytes = self.nonce.to_vec();
        bytes.put_u8(if head.class == StorageClass::Cache { CACHE_MARK } else { CUSTODY_MARK });
        bytes.put_i64(compute_checksum(address, envelope));
        bytes.put_u16(head.location.envelope_bytes);
        self.segments.write_at(address, &[&bytes, &envelope[..], head.hashes.as_table()].concat())
    }

    pub fn mark_custody(&self, location: &Location) -> io::Result<()> {
        self.segments.write_at(location.address + CLASS_OFFSET as u64, &[CUSTODY_MARK])
    }

    /// Returns `None` unless an intact head starts at `address`.
    fn parse_head(&self, address: u64) -> io::Result<Option<RecordHead>> {
        let mut bytes = [0; PREFIX_BYTES + MAX_ENVELOPE_BYTES];
        self.segments.read_at(address, &mut bytes)?;
        let mut rest = &bytes[CLASS_OFFSET..];
        let class = if rest.get_u8() == CACHE_MARK { StorageClass::Cache } else { StorageClass::Custody };
        let (checksum, envelope_bytes) = (rest.get_i64(), usize::from(rest.get_u16()));
        let intact = rest.get(..envelope_bytes).filter(|envelope| compute_checksum(address, envelope) == checksum);
        let Some(Ok(envelope)) = intact.map(|bytes| Envelope::parse(Bytes::copy_from_slice(bytes))) else {
            return Ok(None);
        };
        let location = Location::new(&envelope, address);
        let mut table = vec![0; get_table_bytes(location.size_bytes)];
        self.segments.read_at(address + (PREFIX_BYTES + envelope_bytes) as u64, &mut table)?;
        let hashes = ChunkHashes::from_table(&table, envelope.header()).ok();
        Ok(hashes.map(|hashes| RecordHead { location, class, envelope, hashes }))
    }

    pub fn read_head(&self, location: &Location) -> Result<RecordHead> {
        let head = self.parse_head(location.address)?;
        head.filter(|head| head.location == *location).ok_or(StoreError::Corrupt(location.alias))
    }

    /// Returns the verified bytes of one chunk.
    pub fn read_chunk(&self, head: &RecordHead, chunk_index: u32) -> Result<Bytes> {
        let (location, offset) = (&head.location, chunk_index * CHUNK_BYTES);
        let mut chunk = vec![0; CHUNK_BYTES.min(location.size_bytes - offset) as usize];
        self.segments.read_at(location.get_payload_address(offset), &mut chunk)?;
        if !head.hashes.verify_chunk(&chunk, offset, location.size_bytes) {
            return Err(StoreError::Corrupt(location.alias));
        }
        Ok(chunk.into())
    }

    pub fn verify_chunks(&self, head: &RecordHead, chunk_indexes: impl IntoIterator<Item = u32>) -> Result<()> {
        chunk_indexes.into_iter().try_for_each(|index| self.read_chunk(head, index).map(drop))
    }

    /// Returns the first record inside `range` whose whole payload is intact. `range` starts on an aligned address.
    pub fn find_whole_record(&self, mut range: Range<u64>) -> Result<Option<RecordHead>> {
        while let Some(start) = self.segments.find_data(range.clone())? {
            let mut window = vec![0; SCAN_WINDOW_BYTES.min(range.end - start) as usize];
            self.segments.read_at(start, &mut window)?;
            let offsets = (0..window.len()).step_by(self.alignment_bytes as usize);
            for offset in offsets.filter(|offset| window[*offset..].starts_with(&self.nonce)) {
                let head = self.parse_head(start + offset as u64)?;
                let Some(head) = head.filter(|head| self.get_range(&head.location).end <= range.end) else { continue };
                match self.verify_chunks(&head, 0..head.hashes.0.len() as u32) {
                    Err(StoreError::Corrupt(alias)) => {
                        tracing::warn!(%alias, "skipping an incomplete unindexed record")
                    }
                    result => return result.map(|()| Some(head)),
                }
            }
            range.start = start + window.len() as u64;
        }
        Ok(None)
    }
}

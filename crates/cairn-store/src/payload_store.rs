//! The interface behind which the bytes of records are kept: the local segments, a pack in an object store, or memory.

use std::ops::Range;

use bytes::Bytes;
use cairn_model::chunk::ChunkHashes;
use cairn_model::item::CHUNK_BYTES;

use crate::error::{Result, StoreError};
use crate::record::{Location, RecordHead, RecordPrefix};

/// An address space of records. An implementation only supplies bytes, and is not trusted: the provided methods verify
/// all of them against the record's id, and fail with [`StoreError::Corrupt`] otherwise.
pub trait PayloadStore {
    /// Returns the bytes at `addresses`. Where they no longer exist, it may return zeros, or fewer bytes. It fails only
    /// if it cannot tell: with [`StoreError::Io`], or with [`StoreError::ArchiveUnavailable`].
    fn read_bytes(&self, addresses: Range<u64>) -> Result<Bytes>;

    /// Reads no byte outside the head, so that another record's unreadable sector cannot fail it.
    fn read_head(&self, location: &Location) -> Result<RecordHead> {
        let bytes = self.read_bytes(location.address..location.get_payload_address(0))?;
        let prefix = RecordPrefix::parse(location.address, &bytes).filter(|prefix| prefix.location == *location);
        let head = prefix.and_then(|prefix| {
            let hashes =
                ChunkHashes::from_table(&bytes[location.get_prefix_bytes()..], prefix.envelope.header()).ok()?;
            Some(prefix.into_head(hashes))
        });
        head.ok_or(StoreError::Corrupt(location.alias))
    }

    fn read_chunk(&self, location: &Location, hashes: &ChunkHashes, chunk_index: u32) -> Result<Bytes> {
        let addresses = location.get_chunk_addresses(chunk_index..chunk_index + 1);
        let chunk = self.read_bytes(addresses.clone())?;
        let is_complete = chunk.len() as u64 == addresses.end - addresses.start;
        if !is_complete || !hashes.verify_chunk(&chunk, chunk_index * CHUNK_BYTES, location.size_bytes) {
            return Err(StoreError::Corrupt(location.alias));
        }
        Ok(chunk)
    }

    /// Verifies the head, and the given chunks.
    fn verify_record(&self, location: &Location, chunk_indexes: impl IntoIterator<Item = u32>) -> Result<RecordHead> {
        let head = self.read_head(location)?;
        chunk_indexes.into_iter().try_for_each(|index| self.read_chunk(location, &head.hashes, index).map(drop))?;
        Ok(head)
    }
}

/// Bytes that have been read ahead from `start_address` of another [`PayloadStore`].
#[derive(Default)]
pub struct LoadedBytes {
    pub start_address: u64,
    pub bytes: Bytes,
}

impl LoadedBytes {
    pub fn contains_range(&self, addresses: &Range<u64>) -> bool {
        self.start_address <= addresses.start && addresses.end <= self.start_address + self.bytes.len() as u64
    }
}

impl PayloadStore for LoadedBytes {
    fn read_bytes(&self, addresses: Range<u64>) -> Result<Bytes> {
        if !self.contains_range(&addresses) {
            return Ok(Bytes::new());
        }
        Ok(self
            .bytes
            .slice((addresses.start - self.start_address) as usize..(addresses.end - self.start_address) as usize))
    }
}

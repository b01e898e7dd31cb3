//! Streaming writes. A writer buffers less than one chunk and has no file descriptor of its own.

use std::sync::Arc;

use cairn_core::alias::{Alias, StreamId};
use cairn_core::chunk::{ChunkHashes, hash_chunk};
use cairn_core::driver::Event;
use cairn_core::envelope::{Envelope, get_envelope_bytes};
use cairn_core::fleet::NodeId;
use cairn_core::frame::{Frame, validate_range};
use cairn_core::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_core::observation::{Header, Metadata, ObservationId, validate_size};
use cairn_core::record::Signer;
use cairn_core::storage::StorageClass;

use crate::change::{Change, FinishedWrite, Outcome};
use crate::error::{Result, StoreError};
use crate::index::row::find_row;
use crate::record::{Location, RecordHead};
use crate::segments::WRITEBACK_BLOCK_BYTES;
use crate::store::Store;
use crate::volume::Extent;

/// A range of a payload that is verified and synced.
#[derive(Clone, Debug)]
pub struct StoredPayload {
    pub id: ObservationId,
    pub item: Arc<Item>,
    pub range: ByteRange,
    /// The whole payload is now held.
    pub is_complete: bool,
    pub class: StorageClass,
    /// The bytes of `range` that were held before.
    pub duplicate_bytes: u32,
}

impl StoredPayload {
    /// `sender` is `None` for a put.
    pub fn into_event(self, sender: Option<NodeId>) -> Event {
        Event::Stored { item: self.item, range: self.range, is_complete: self.is_complete, class: self.class, sender }
    }
}

/// What puts and receptions share: the extent, and the division of a byte stream into chunks.
struct ChunkWriter {
    /// `None` discards the chunks. Declared before `store`, so that it is freed while the directory is still locked.
    extent: Option<Arc<Extent>>,
    store: Store,
    range: ByteRange,
    /// The end of the written chunks.
    offset: u32,
    buffer: Vec<u8>,
    failed_sync_count: u64,
    /// The first error, which every later write repeats.
    error: Option<StoreError>,
}

impl ChunkWriter {
    fn new(store: &Store, extent: Option<Arc<Extent>>, range: ByteRange) -> Self {
        let (store, failed_sync_count) = (store.clone(), store.volume().records.segments.count_failed_syncs());
        Self { extent, store, offset: range.start, range, buffer: Vec::new(), failed_sync_count, error: None }
    }

    fn get_remaining_bytes(&self) -> usize {
        (self.range.end - self.offset) as usize - self.buffer.len()
    }

    /// Returns the error of a stream that ends after `extra_bytes` more.
    fn get_length_error(&self, extra_bytes: usize) -> StoreError {
        let expected_bytes = self.range.len();
        let received_bytes = expected_bytes - self.get_remaining_bytes() + extra_bytes;
        self.error.clone().unwrap_or(StoreError::LengthMismatch { received_bytes, expected_bytes })
    }

    /// Runs `write` for the next `length` bytes, unless they exceed the range or an earlier write has failed.
    fn guard_write(&mut self, length: usize, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let is_refused = self.error.is_some() || length > self.get_remaining_bytes();
        let result = if is_refused { Err(self.get_length_error(length)) } else { write(self) };
        result.inspect_err(|error| self.error = Some(error.clone()))
    }

    /// Passes each chunk that `bytes` complete to `accept_chunk`, while `self.offset` is its start.
    fn split_chunks(
        &mut self,
        mut bytes: &[u8],
        mut accept_chunk: impl FnMut(&Self, &[u8]) -> Result<()>,
    ) -> Result<()> {
        while !bytes.is_empty() {
            let chunk_bytes = CHUNK_BYTES.min(self.range.end - self.offset) as usize;
            let mut chunk;
            (chunk, bytes) = bytes.split_at(bytes.len().min(chunk_bytes - self.buffer.len()));
            if chunk.len() < chunk_bytes {
                self.buffer.reserve_exact(chunk_bytes - self.buffer.len());
                self.buffer.extend_from_slice(chunk);
                chunk = &self.buffer;
            }
            if chunk.len() == chunk_bytes {
                accept_chunk(self, chunk)?;
                self.offset += chunk_bytes as u32;
                self.buffer.clear();
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u32, bytes: &[u8]) -> Result<()> {
        let Some(extent) = &self.extent else { return Ok(()) };
        Ok(self.store.volume().records.segments.write_at(extent.location.get_payload_address(offset), bytes)?)
    }

    fn start_writeback(&self, range: ByteRange) {
        if let Some(extent) = &self.extent
            && u64::from(self.range.end) > WRITEBACK_BLOCK_BYTES
        {
            let [start, end] = [range.start, range.end].map(|offset| extent.location.get_payload_address(offset));
            self.store.volume().records.segments.start_writeback(start..end);
        }
    }

    /// Writes the record's head, and submits the written chunks for the next group sync.
    fn submit_chunks(
        self,
        envelope: Envelope,
        hashes: ChunkHashes,
        class: StorageClass,
        callback: impl FnOnce(Result<StoredPayload>) + Send + 'static,
    ) {
        if let Some(extent) = &self.extent {
            let head = RecordHead { location: extent.location, class, envelope: envelope.clone(), hashes };
            if let Err(error) = self.store.volume().records.write_head(&head) {
                return self.report_failure(error.into(), callback);
            }
        }
        let (id, range) = (envelope.id(), self.range.start..self.offset);
        let Self { extent, store, failed_sync_count, .. } = self;
        let item = Arc::new(envelope.to_item(&store.volume().get_fleet()));
        let write =
            FinishedWrite { extent, envelope, item: item.clone(), range: range.clone(), class, failed_sync_count };
        store.submit_change(Change::Write(Box::new(write)), move |result| {
            callback(result.map(|outcome| {
                let Outcome { is_complete, duplicate_bytes } = outcome;
                StoredPayload { id, item, range, is_complete, class, duplicate_bytes }
            }));
        });
    }

    /// Frees the space before the state machine hears of the failure.
    fn report_failure(self, error: StoreError, callback: impl FnOnce(Result<StoredPayload>)) {
        drop(self);
        callback(Err(error));
    }
}

/// A client's put in progress. Dropping it discards the bytes.
pub struct PutWriter {
    chunks: ChunkWriter,
    metadata: Metadata,
    hashes: ChunkHashes,
}

impl PutWriter {
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.chunks.guard_write(bytes.len(), |chunks| {
            // Writing first lets the disk work while the bytes are hashed and the next ones arrive.
            let offset = chunks.offset + chunks.buffer.len() as u32;
            chunks.write_at(offset, bytes)?;
            chunks.start_writeback(offset..offset + bytes.len() as u32);
            chunks.split_chunks(bytes, |chunks, chunk| {
                self.hashes.0.push(hash_chunk(chunk, chunks.offset, chunks.range.end));
                Ok(())
            })
        })
    }

    /// Fails unless exactly the declared bytes were written.
    pub fn compute_header(&self) -> Result<Header> {
        if self.chunks.error.is_some() || self.chunks.get_remaining_bytes() > 0 {
            return Err(self.chunks.get_length_error(0));
        }
        let (metadata, payload_hash) = (self.metadata.clone(), self.hashes.compute_payload_hash());
        Ok(Header { metadata, size_bytes: self.chunks.range.end, payload_hash })
    }

    /// Signs the observation and stores it in custody. `callback` runs once, when it is durable or has failed;
    /// with [`StoreError::RepeatedPut`] if an intact copy of its id is already durable.
    pub fn finish(
        self,
        alias: Alias,
        signer: &dyn Signer,
        callback: impl FnOnce(Result<StoredPayload>) + Send + 'static,
    ) {
        let sign_unless_repeated = |header| {
            let envelope = Envelope::sign(&header, alias, signer)?;
            match self.chunks.store.open_verified_payload(envelope.id()) {
                Ok(Some(_)) => Err(StoreError::RepeatedPut(envelope.id())),
                Ok(None) | Err(StoreError::Corrupt(_)) => Ok(envelope),
                Err(error) => Err(error),
            }
        };
        match self.compute_header().and_then(sign_unless_repeated) {
            Ok(envelope) => self.chunks.submit_chunks(envelope, self.hashes, StorageClass::Custody, callback),
            Err(error) => self.chunks.report_failure(error, callback),
        }
    }
}

/// An incoming transfer. Only verified chunks reach the disk. Dropping it discards them.
pub struct ReceptionWriter {
    chunks: ChunkWriter,
    envelope: Envelope,
    hashes: ChunkHashes,
    class: StorageClass,
}

impl ReceptionWriter {
    /// Returns how many bytes of the frame's range are still to be written.
    pub fn get_remaining_bytes(&self) -> usize {
        self.chunks.get_remaining_bytes()
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let (alias, size_bytes) = (self.envelope.alias(), self.envelope.header().size_bytes);
        let write_if_valid = |chunks: &ChunkWriter, chunk: &[u8]| {
            if !self.hashes.verify_chunk(chunk, chunks.offset, size_bytes) {
                return Err(StoreError::InvalidChunk { alias, offset: chunks.offset });
            }
            chunks.write_at(chunks.offset, chunk)
        };
        self.chunks.guard_write(bytes.len(), |chunks| chunks.split_chunks(bytes, write_if_valid))
    }

    /// Stores the range; after an interruption or an error, its verified prefix as cache. `callback` runs once, when
    /// that is durable or has failed, which it does if there is no verified chunk.
    pub fn finish(self, callback: impl FnOnce(Result<StoredPayload>) + Send + 'static) {
        if self.chunks.offset == self.chunks.range.start {
            let error = self.chunks.get_length_error(0);
            return self.chunks.report_failure(error, callback);
        }
        let class = if self.chunks.offset == self.chunks.range.end { self.class } else { StorageClass::Cache };
        self.chunks.submit_chunks(self.envelope, self.hashes, class, callback);
    }
}

impl Store {
    /// Starts a put that the state machine has admitted.
    pub fn begin_put(&self, metadata: Metadata, size_bytes: u32) -> Result<PutWriter> {
        metadata.validate(self.volume().get_fleet().model.resolution)?;
        validate_size(size_bytes)?;
        let envelope_bytes = get_envelope_bytes(metadata.get_header_bytes(), false) as u16;
        // The extent of a put is not shared, so nothing looks it up by alias.
        let alias = Alias { stream: StreamId::new(NodeId::OPERATOR, 0), sequence: 0 };
        let extent = self.volume().allocate_extent(Location { alias, address: 0, envelope_bytes, size_bytes }, None)?;
        let chunks = ChunkWriter::new(self, Some(extent), 0..size_bytes);
        Ok(PutWriter { chunks, metadata, hashes: ChunkHashes::default() })
    }

    /// Starts a transfer that the state machine has granted. The caller has verified and stamped `frame.envelope`.
    pub fn begin_reception(&self, frame: Frame) -> Result<ReceptionWriter> {
        let Frame { envelope, range, class, hashes } = frame;
        validate_range(&range, envelope.header().size_bytes)?;
        let row = self.read_index(|connection| find_row(connection, envelope.alias()))?;
        let allocate = || self.volume().allocate_extent(Location::new(&envelope, 0), Some(&envelope));
        let extent = row.is_none_or(|row| !row.is_whole()).then(allocate).transpose()?;
        let first_envelope = extent.as_ref().and_then(|extent| extent.envelope.as_ref()).unwrap_or(&envelope).clone();
        if first_envelope.id() != envelope.id() {
            return Err(StoreError::AliasConflict(envelope.alias()));
        }
        let class = class.get_storage_class(self.volume().directory.identity.role);
        Ok(ReceptionWriter { chunks: ChunkWriter::new(self, extent, range), envelope: first_envelope, hashes, class })
    }
}

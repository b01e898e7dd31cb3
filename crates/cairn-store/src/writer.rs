//! Streaming writes. A writer buffers less than one chunk and has no file descriptor of its own.

use std::sync::Arc;
use std::time::Duration;

use cairn_model::alias::{Alias, StreamId};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::{Envelope, get_envelope_bytes};
use cairn_model::fleet::NodeId;
use cairn_model::frame::{Frame, validate_range};
use cairn_model::item::{ByteRange, Item};
use cairn_model::observation::{Header, Metadata, ObservationId, validate_size};
use cairn_model::record::Signer;
use cairn_model::storage::{StorageClass, get_allocated_bytes};

use crate::change::{Change, FinishedWrite, Outcome};
use crate::chunking::{ChunkSplitter, PayloadHasher};
use crate::committer::Job;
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

/// Runs once, when a write is durable or has failed.
pub trait WriteCallback: FnOnce(Result<StoredPayload>) + Send + 'static {}

impl<F: FnOnce(Result<StoredPayload>) + Send + 'static> WriteCallback for F {}

/// What puts and receptions share: the extent, the length of the stream, and its submission.
struct RangeWriter {
    /// `None` discards the bytes. Declared before `store`, so that it is freed while the directory is still locked.
    extent: Option<Arc<Extent>>,
    store: Store,
    range: ByteRange,
    received_bytes: usize,
    failed_sync_count: u64,
    /// See [`Job::commit_interval`].
    commit_interval: Duration,
    /// The first error, which every later write repeats.
    error: Option<StoreError>,
}

impl RangeWriter {
    fn new(store: &Store, extent: Option<Arc<Extent>>, range: ByteRange) -> Self {
        let (store, failed_sync_count) = (store.clone(), store.volume().records.segments.count_failed_syncs());
        Self {
            extent,
            store,
            range,
            received_bytes: 0,
            failed_sync_count,
            commit_interval: Duration::ZERO,
            error: None,
        }
    }

    /// Returns the error of a stream that ends after `extra_bytes` more.
    fn get_length_error(&self, extra_bytes: usize) -> StoreError {
        let (received_bytes, expected_bytes) = (self.received_bytes + extra_bytes, self.range.len());
        self.error.clone().unwrap_or(StoreError::LengthMismatch { received_bytes, expected_bytes })
    }

    /// Runs `write` for the next `length` bytes, unless they exceed the range or an earlier write has failed.
    fn guard_write(&mut self, length: usize, write: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        let is_refused = self.error.is_some() || self.received_bytes + length > self.range.len();
        let result = if is_refused { Err(self.get_length_error(length)) } else { write(self) };
        result.map(|()| self.received_bytes += length).inspect_err(|error| self.error = Some(error.clone()))
    }

    fn write_at(&self, offset: u32, bytes: &[u8]) -> Result<()> {
        let Some(extent) = &self.extent else { return Ok(()) };
        let volume = self.store.volume();
        let result = volume.records.segments.write_at(extent.location.get_payload_address(offset), bytes);
        extent.count_written_bytes(bytes.len() as u64);
        result.map_err(|error| volume.convert_write_error(error)).inspect_err(|error| {
            if error.is_storage_full() {
                let used_bytes = self.store.get_used_bytes();
                volume.capacity.record_failed_write(used_bytes - get_allocated_bytes(extent.location.size_bytes));
            }
        })
    }

    fn start_writeback(&self, range: ByteRange) {
        if let Some(extent) = &self.extent
            && u64::from(self.range.end) > WRITEBACK_BLOCK_BYTES
        {
            let [start, end] = [range.start, range.end].map(|offset| extent.location.get_payload_address(offset));
            self.store.volume().records.segments.start_writeback(start..end);
        }
    }

    /// Writes the record's head, and submits `range` for the next group sync.
    fn submit_range(self, envelope: Envelope, hashes: ChunkHashes, class: StorageClass, callback: impl WriteCallback) {
        if let Some(extent) = &self.extent {
            let head = RecordHead { location: extent.location, class, envelope: envelope.clone(), hashes };
            let volume = self.store.volume();
            let write_head = |()| volume.records.write_head(&head).map_err(|error| volume.convert_write_error(error));
            if let Err(error) = extent.check_writable().and_then(write_head) {
                return self.report_failure(error, callback);
            }
        }
        let Self { extent, store, range, failed_sync_count, commit_interval, .. } = self;
        let (id, item) = (envelope.id(), Arc::new(envelope.to_item(&store.volume().get_fleet())));
        let write =
            FinishedWrite { extent, envelope, item: item.clone(), range: range.clone(), class, failed_sync_count };
        let callback = Box::new(move |result: Result<Outcome>| {
            callback(result.map(|outcome| {
                let Outcome { is_complete, duplicate_bytes, .. } = outcome;
                StoredPayload { id, item, range, is_complete, class, duplicate_bytes }
            }));
        });
        store.submit_job(Job { change: Change::Write(Box::new(write)), commit_interval, callback });
    }

    /// Frees the space before the state machine hears of the failure.
    fn report_failure(self, error: StoreError, callback: impl WriteCallback) {
        drop(self);
        callback(Err(error));
    }
}

/// A client's put in progress. Dropping it discards the bytes.
pub struct PutWriter {
    writer: RangeWriter,
    metadata: Metadata,
    hasher: PayloadHasher,
}

impl PutWriter {
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_unhashed(bytes).map(|()| self.hasher.hash_bytes(bytes))
    }

    /// For a caller that hashes the whole payload on another thread, and ends with [`Self::finish_hashed`].
    pub fn write_unhashed(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.guard_write(bytes.len(), |writer| {
            let offset = writer.received_bytes as u32;
            writer.write_at(offset, bytes)?;
            writer.start_writeback(offset..offset + bytes.len() as u32);
            Ok(())
        })
    }

    /// As [`Self::finish`], with the `hasher` that got the written bytes.
    pub fn finish_hashed(self, hasher: PayloadHasher, alias: Alias, signer: &dyn Signer, callback: impl WriteCallback) {
        Self { hasher, ..self }.finish(alias, signer, callback);
    }

    /// Signs the observation and stores it in custody, without waiting for the sync. `callback` gets
    /// [`StoreError::RepeatedPut`] if an intact copy of its id is already durable.
    pub fn finish(self, alias: Alias, signer: &dyn Signer, callback: impl WriteCallback) {
        let Self { writer, metadata, hasher } = self;
        if writer.error.is_some() || writer.received_bytes < writer.range.len() {
            let error = writer.get_length_error(0);
            return writer.report_failure(error, callback);
        }
        let hashes = hasher.into_hashes(writer.range.end);
        let header = Header { metadata, size_bytes: writer.range.end, payload_hash: hashes.compute_payload_hash() };
        let sign_unless_repeated = || {
            let envelope = Envelope::sign(&header, alias, signer)?;
            if writer.store.has_intact_copy(envelope.id())? {
                return Err(StoreError::RepeatedPut(envelope.id()));
            }
            Ok(envelope)
        };
        match sign_unless_repeated() {
            Ok(envelope) => writer.submit_range(envelope, hashes, StorageClass::Custody, callback),
            Err(error) => writer.report_failure(error, callback),
        }
    }
}

/// An incoming transfer. Only verified chunks reach the disk. Dropping it discards them.
pub struct ReceptionWriter {
    writer: RangeWriter,
    splitter: ChunkSplitter,
    envelope: Envelope,
    hashes: ChunkHashes,
    class: StorageClass,
}

impl ReceptionWriter {
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let (alias, size_bytes) = (self.envelope.alias(), self.envelope.header().size_bytes);
        self.writer.guard_write(bytes.len(), |writer| {
            self.splitter.split_bytes(bytes, |offset, chunk| {
                if !self.hashes.verify_chunk(chunk, offset, size_bytes) {
                    return Err(StoreError::InvalidChunk { alias, offset });
                }
                writer.write_at(offset, chunk)
            })
        })
    }

    /// Lets the range wait for others, so that a busy store commits such ranges once per `interval`.
    pub fn set_commit_interval(&mut self, interval: Duration) {
        self.writer.commit_interval = interval;
    }

    /// Returns the error that has ended the writes. [`Self::finish`] succeeds despite it if there is a verified prefix.
    pub fn get_error(&self) -> Option<&StoreError> {
        self.writer.error.as_ref()
    }

    /// Stores the range; after an interruption or an error, its verified prefix as cache. It fails if there is no
    /// verified chunk.
    pub fn finish(self, callback: impl WriteCallback) {
        let Self { mut writer, splitter: ChunkSplitter { remaining, .. }, envelope, hashes, class } = self;
        if remaining == writer.range {
            let error = writer.get_length_error(0);
            return writer.report_failure(error, callback);
        }
        writer.range.end = remaining.start;
        let class = if remaining.is_empty() { class } else { StorageClass::Cache };
        writer.submit_range(envelope, hashes, class, callback);
    }
}

impl Store {
    /// Starts a put that the state machine has admitted.
    pub fn begin_put(&self, metadata: Metadata, size_bytes: u32) -> Result<PutWriter> {
        metadata.validate(self.volume().get_fleet().model.resolution)?;
        validate_size(size_bytes)?;
        let envelope_bytes = get_envelope_bytes(metadata.get_header_bytes()) as u16;
        // The extent of a put is not shared, so nothing looks it up by alias.
        let alias = Alias { stream: StreamId::new(NodeId::OPERATOR, 0), sequence: 0 };
        let extent = self.volume().allocate_extent(Location { alias, address: 0, envelope_bytes, size_bytes }, None)?;
        let writer = RangeWriter::new(self, Some(extent), 0..size_bytes);
        Ok(PutWriter { writer, metadata, hasher: PayloadHasher::new(size_bytes) })
    }

    /// Starts a transfer that the state machine has granted. The caller has verified `frame.envelope`.
    pub fn begin_reception(&self, frame: Frame) -> Result<ReceptionWriter> {
        let Frame { envelope, range, class, hashes } = frame;
        validate_range(&range, envelope.header().size_bytes)?;
        let row = self.read_index(|connection| find_row(connection, envelope.alias()))?;
        let allocate = || self.volume().allocate_extent(Location::new(&envelope, 0), Some(&envelope));
        let extent = row.is_none_or(|row| !row.is_whole()).then(allocate).transpose()?;
        extent.iter().try_for_each(|extent| extent.check_writable())?;
        let first_envelope = extent.as_ref().and_then(|extent| extent.envelope.as_ref()).unwrap_or(&envelope).clone();
        if first_envelope.id() != envelope.id() {
            return Err(StoreError::AliasConflict(envelope.alias()));
        }
        let class = self.volume().directory.profile.get_storage_class(class);
        let (splitter, writer) = (ChunkSplitter::new(range.clone()), RangeWriter::new(self, extent, range));
        Ok(ReceptionWriter { writer, splitter, envelope: first_envelope, hashes, class })
    }
}

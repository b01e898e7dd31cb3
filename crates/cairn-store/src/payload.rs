//! Verified reads, and the removal of payloads that fail them.
//!
//! Readers take no lock and pin no space. If a deletion overtakes one, its next chunk fails verification, and the index
//! then tells the deletion from corruption.

use std::ops::Range;
use std::sync::mpsc;

use bytes::Bytes;
use cairn_model::alias::Alias;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::envelope::Envelope;
use cairn_model::frame::{Frame, validate_range};
use cairn_model::item::{ByteRange, CHUNK_BYTES};
use cairn_model::observation::ObservationId;
use cairn_model::transfer::TransferClass;

use crate::change::Change;
use crate::config::Notice;
use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, find_row, find_whole_rows};
use crate::record::{RecordHead, Records};
use crate::store::Store;

/// Yields the verified chunks of a range. It holds no file descriptor and no buffer.
pub struct PayloadReader {
    store: Store,
    row: PayloadRow,
    head: RecordHead,
    range: ByteRange,
    unread_chunks: Range<u32>,
}

impl PayloadReader {
    fn open(store: &Store, row: PayloadRow, range: ByteRange) -> Result<Self> {
        let head = store.read_record(&row, |records| records.read_head(&row.location))?;
        Ok(Self { store: store.clone(), row, head, unread_chunks: get_chunk_indexes(&range), range })
    }

    pub fn envelope(&self) -> &Envelope {
        &self.head.envelope
    }

    /// Returns the frame that precedes this range on the wire.
    pub fn to_frame(&self, class: TransferClass) -> Frame {
        Frame { envelope: self.envelope().clone(), range: self.range.clone(), class, hashes: self.head.hashes.clone() }
    }

    /// Returns the next chunk, or `None` at the end of the range. Fails with [`StoreError::NotHeld`] if the payload
    /// has been deleted, and with [`StoreError::Corrupt`] after quarantining it.
    pub fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let Some(index) = self.unread_chunks.clone().next() else { return Ok(None) };
        let chunk = self.store.read_record(&self.row, |records| records.read_chunk(&self.head, index))?;
        self.unread_chunks.start += 1;
        let offset = index * CHUNK_BYTES;
        let start = self.range.start.saturating_sub(offset) as usize;
        Ok(Some(chunk.slice(start..chunk.len().min((self.range.end - offset) as usize))))
    }

    /// Narrows the reader to any non-empty `range` within its own. Whole chunks are still read and verified.
    pub fn select_bytes(self, range: Range<u32>) -> Self {
        assert!(self.range.start <= range.start && range.start < range.end && range.end <= self.range.end);
        Self { unread_chunks: get_chunk_indexes(&range), range, ..self }
    }

    /// Verifies the unread chunks, without consuming any.
    pub fn verify_range(self) -> Result<Self> {
        self.store.read_record(&self.row, |records| records.verify_chunks(&self.head, self.unread_chunks.clone()))?;
        Ok(self)
    }

    /// Reads at least `min_bytes`, or all that remain.
    pub fn read_block(&mut self, min_bytes: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.range.len().min(min_bytes));
        while bytes.len() < min_bytes
            && let Some(chunk) = self.read_chunk()?
        {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }

    pub fn read_to_end(mut self) -> Result<Vec<u8>> {
        self.read_block(usize::MAX)
    }
}

impl Store {
    /// Opens `range` of a whole or partial payload.
    pub fn open_payload(&self, alias: Alias, range: ByteRange) -> Result<PayloadReader> {
        let row = self.read_index(|connection| find_row(connection, alias))?.ok_or(StoreError::NotHeld(alias))?;
        validate_range(&range, row.location.size_bytes)?;
        if !row.contains_range(&range) {
            return Err(StoreError::NotHeld(alias));
        }
        PayloadReader::open(self, row, range)
    }

    /// Verifies the whole payload of `id` and opens it, so that corruption is found before a response starts.
    /// Returns `None` if it is not held, and [`StoreError::Corrupt`] if this call quarantined its last copy.
    pub fn open_verified_payload(&self, id: ObservationId) -> Result<Option<PayloadReader>> {
        self.read_first_intact(id, PayloadReader::verify_range)
    }

    /// As [`Self::open_verified_payload`], but `read` verifies each copy, so that it can keep the bytes.
    pub fn read_first_intact<T>(
        &self,
        id: ObservationId,
        read: impl Fn(PayloadReader) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut result = Ok(None);
        for row in self.read_index(|connection| find_whole_rows(connection, id.to_prefix()))? {
            let range = 0..row.location.size_bytes;
            let read_if_equal =
                |reader: PayloadReader| (reader.envelope().id() == id).then(|| read(reader)).transpose();
            match PayloadReader::open(self, row, range).and_then(read_if_equal) {
                Ok(None) | Err(StoreError::NotHeld(_)) => {}
                Ok(output) => return Ok(output),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Runs `read` on the record of `row`, and quarantines the record if it is corrupt.
    pub(crate) fn read_record<T>(&self, row: &PayloadRow, read: impl FnOnce(&Records) -> Result<T>) -> Result<T> {
        read(&self.volume().records).map_err(|error| {
            if !self.must_quarantine(row, &error) {
                return error;
            }
            let result = self.start_quarantine(row).recv();
            result.ok().and_then(Result::err).unwrap_or(StoreError::Corrupt(row.location.alias))
        })
    }

    /// Returns whether `error`, from a read of `row`, removes the payload. A media error may be transient, so a sole
    /// copy stays, and is reported as unreadable until the scrub has read it.
    pub(crate) fn must_quarantine(&self, row: &PayloadRow, error: &StoreError) -> bool {
        let alias = row.location.alias;
        if matches!(error, StoreError::Io(_))
            && error.is_unreadable_record()
            && self.volume().directory.profile.has_sole_copies
            && self.is_in_custody(alias).unwrap_or(true)
        {
            self.volume().unreadable.lock().insert(alias, row.id_prefix);
            return false;
        }
        error.is_unreadable_record()
    }

    /// Submits the removal of `row`. The result is an error if it was not removed, as after its deletion.
    pub(crate) fn start_quarantine(&self, row: &PayloadRow) -> mpsc::Receiver<Result<()>> {
        let (alias, size_bytes) = (row.location.alias, row.location.size_bytes);
        let (listener, (sender, receiver)) = (self.volume().listener.clone(), mpsc::channel());
        self.submit_change(Change::Quarantine(row.clone()), move |result| {
            let _ = sender.send(result.map(|_| listener(Notice::Corrupted { alias, size_bytes })));
        });
        receiver
    }
}

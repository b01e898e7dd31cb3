//! Verified reads, quarantine and the scrub.
//!
//! Readers take no lock and pin no space. If a deletion overtakes one, its next chunk fails verification, and the index
//! then tells the deletion from corruption.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::mpsc;

use bytes::Bytes;
use cairn_model::alias::Alias;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Role;
use cairn_model::frame::{Frame, validate_range};
use cairn_model::item::ByteRange;
use cairn_model::observation::ObservationId;
use cairn_model::storage::get_footprint_bytes;
use cairn_model::transfer::TransferClass;
use rustix::io::Errno;

use crate::change::Change;
use crate::config::Notice;
use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, find_row, find_whole_rows, select_rows};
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
        Ok(Some(chunk))
    }

    /// Verifies all held chunks, without consuming any.
    pub fn verify_record(self) -> Result<Self> {
        self.store.verify_row(&self.row).map(|()| self)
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

/// The result of one [`Store::scrub_payloads`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    pub verified_count: u64,
    pub corrupt_count: u64,
    /// The footprint of the payloads that were read.
    pub read_bytes: u64,
    /// The step reached the last payload. The next one starts at the first.
    pub is_cycle_complete: bool,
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
        self.read_first_intact(id, PayloadReader::verify_record)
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

    /// Verifies the next payloads, whole or partial, until `budget_bytes` are read. The position survives restarts.
    pub fn scrub_payloads(&self, budget_bytes: u64) -> Result<ScrubReport> {
        let (cursor, mut report) = (&self.volume().scrub_cursor, ScrubReport::default());
        while report.read_bytes < budget_bytes {
            let (clauses, after) = ("WHERE arrival > ? ORDER BY arrival LIMIT 1", cursor.load(Ordering::Relaxed));
            let row = self.read_index(|connection| select_rows(connection, clauses, [after]))?.pop();
            cursor.store(row.as_ref().map_or(0, |row| row.arrival), Ordering::Relaxed);
            let Some(row) = row else { return Ok(ScrubReport { is_cycle_complete: true, ..report }) };
            report.read_bytes += get_footprint_bytes(row.location.size_bytes);
            match self.verify_row(&row) {
                Ok(()) => report.verified_count += 1,
                Err(StoreError::Corrupt(_)) => report.corrupt_count += 1,
                Err(StoreError::NotHeld(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(report)
    }

    fn verify_row(&self, row: &PayloadRow) -> Result<()> {
        self.read_record(row, |records| row.verify_record(records))
    }

    /// Runs `read` on the record of `row`, and quarantines the record if it is corrupt.
    pub(crate) fn read_record<T>(&self, row: &PayloadRow, read: impl FnOnce(&Records) -> Result<T>) -> Result<T> {
        // An unreadable sector may be a transient fault, and only a robot's copy cannot be fetched again.
        let is_replaceable = self.volume().directory.identity.role != Role::Robot;
        read(&self.volume().records).map_err(|error| match &error {
            StoreError::Io(cause) if is_replaceable && Errno::from_io_error(cause) == Some(Errno::IO) => {
                self.quarantine_row(row)
            }
            StoreError::Corrupt(_) => self.quarantine_row(row),
            _ => error,
        })
    }

    /// Returns [`StoreError::Corrupt`] if `row` was removed, and otherwise the reason why it was not.
    fn quarantine_row(&self, row: &PayloadRow) -> StoreError {
        let (alias, size_bytes) = (row.location.alias, row.location.size_bytes);
        let (listener, (sender, receiver)) = (self.volume().listener.clone(), mpsc::channel());
        self.submit_change(Change::Quarantine(row.clone()), move |result| {
            let _ = sender.send(result.map(|_| listener(Notice::Corrupted { alias, size_bytes })));
        });
        receiver.recv().ok().and_then(Result::err).unwrap_or(StoreError::Corrupt(alias))
    }
}

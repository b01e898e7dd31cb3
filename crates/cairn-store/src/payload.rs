//! Verified reads, and the removal of payloads that fail them.
//!
//! Readers take no lock and pin no space. If a deletion overtakes one, its next chunk fails verification, and the index
//! then tells the deletion from corruption.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Instant;

use bytes::Bytes;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::chunk::{ChunkHashes, get_chunk_indexes};
use cairn_model::envelope::Envelope;
use cairn_model::frame::{Frame, validate_range};
use cairn_model::item::{ByteRange, CHUNK_BYTES};
use cairn_model::observation::ObservationId;
use cairn_model::transfer::TransferClass;

use crate::change::Change;
use crate::config::Notice;
use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, find_row, find_whole_rows};
use crate::payload_store::{LoadedBytes, PayloadStore};
use crate::record::Records;
use crate::store::Store;

/// Bounds the memory of [`Store::find_quarantine_time`].
const MAX_RECENT_QUARANTINE_COUNT: usize = 4096;

/// What [`PayloadReader::read_chunk`] fetches at once from a pack. A request costs about as much as this many bytes.
const PACK_READ_AHEAD_BYTES: usize = 1 << 20;

/// Yields the verified chunks of a range. It holds no file descriptor, and a buffer only if it reads from a pack.
pub struct PayloadReader {
    store: Store,
    row: PayloadRow,
    envelope: Envelope,
    cache: RecordCache,
    range: ByteRange,
    unread_chunks: Range<u32>,
}

/// What a reader has read of its record, apart from the chunks that it has yielded.
#[derive(Default)]
struct RecordCache {
    /// Those of a packed record are read in the same request as its first chunks, where possible.
    hashes: Option<ChunkHashes>,
    packed_bytes: LoadedBytes,
}

impl RecordCache {
    /// Returns the first of `chunk_indexes`. From a pack, it fetches the others with it.
    fn read_chunk(
        &mut self,
        store: &Store,
        row: &PayloadRow,
        records: &Records,
        chunk_indexes: Range<u32>,
    ) -> Result<Bytes> {
        let (location, index) = (row.get_record_location(), chunk_indexes.start);
        if !row.is_packed() {
            let hashes = self.hashes.as_ref().expect("opening a local record reads its head");
            return records.read_chunk(&location, hashes, index);
        }
        if !self.packed_bytes.contains_range(&location.get_chunk_addresses(index..index + 1)) {
            let (pack, mut addresses) =
                (store.open_pack(row.location.address)?, location.get_chunk_addresses(chunk_indexes));
            if self.hashes.is_none() && index == 0 {
                addresses.start = location.address;
            } else if self.hashes.is_none() {
                self.hashes = Some(pack.read_head(&location)?.hashes);
            }
            self.packed_bytes = LoadedBytes { start_address: addresses.start, bytes: pack.read_bytes(addresses)? };
        }
        // After a failure, a second attempt fetches the bytes again.
        let bytes = std::mem::take(&mut self.packed_bytes);
        let hashes = match self.hashes.take() {
            Some(hashes) => hashes,
            None => bytes.read_head(&location)?.hashes,
        };
        let chunk = bytes.read_chunk(&location, self.hashes.insert(hashes), index)?;
        if bytes.contains_range(&location.get_chunk_addresses(index + 1..index + 2))
            && (index + 1) * CHUNK_BYTES < location.size_bytes
        {
            self.packed_bytes = bytes;
        }
        Ok(chunk)
    }
}

impl PayloadReader {
    fn open(store: &Store, mut row: PayloadRow, range: ByteRange) -> Result<Self> {
        let (envelope, hashes) = store.read_row(&mut row, |row, records| {
            if row.is_packed() {
                return Ok((row.read_envelope(records)?, None));
            }
            records.read_head(&row.location).map(|head| (head.envelope, Some(head.hashes)))
        })?;
        let cache = RecordCache { hashes, ..RecordCache::default() };
        Ok(Self { store: store.clone(), row, envelope, cache, unread_chunks: get_chunk_indexes(&range), range })
    }

    pub fn envelope(&self) -> &Envelope {
        &self.envelope
    }

    /// Returns whether each read is a request to the object store.
    pub fn is_packed(&self) -> bool {
        self.row.is_packed()
    }

    /// Returns the frame that precedes this range on the wire. Panics if the payload is packed and no chunk has been read.
    pub fn to_frame(&self, class: TransferClass) -> Frame {
        let hashes = self.cache.hashes.clone().expect("a chunk has been read");
        Frame { envelope: self.envelope.clone(), range: self.range.clone(), class, hashes }
    }

    /// Returns the next chunk, or `None` at the end of the range. Fails with [`StoreError::NotHeld`] if the payload
    /// has been deleted, and with [`StoreError::Corrupt`] after quarantining it.
    pub fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        self.read_next_chunk(PACK_READ_AHEAD_BYTES)
    }

    fn read_next_chunk(&mut self, read_ahead_bytes: usize) -> Result<Option<Bytes>> {
        let Some(index) = self.unread_chunks.clone().next() else { return Ok(None) };
        let chunk_count = read_ahead_bytes.div_ceil(CHUNK_BYTES as usize).min(self.unread_chunks.len()) as u32;
        let (store, cache) = (&self.store, &mut self.cache);
        let chunk = store.read_row(&mut self.row, |row, records| {
            cache.read_chunk(store, row, records, index..index + chunk_count)
        })?;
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
    pub fn verify_range(mut self) -> Result<Self> {
        let unread_chunks = self.unread_chunks.clone();
        while self.read_chunk()?.is_some() {}
        Ok(Self { unread_chunks, ..self })
    }

    /// Keeps the page cache from hiding damage on the disk. It verifies a local record there, and fails as
    /// [`Self::read_chunk`] does. Of a pack, it only drops the cached bytes, so that the next reads cost no second request.
    pub fn revalidate_cache(mut self) -> Result<Self> {
        let store = &self.store;
        store.read_row(&mut self.row, |row, records| {
            if row.is_packed() {
                return store.open_pack(row.location.address).map(|pack| pack.drop_cached_bytes());
            }
            row.verify_on_disk(records)
        })?;
        Ok(self)
    }

    /// Verifies the range on the disk, and not only in the page cache.
    pub fn verify_on_disk(self) -> Result<()> {
        let reader = self.revalidate_cache()?;
        if reader.is_packed() { reader.verify_range().map(drop) } else { Ok(()) }
    }

    /// Reads at least `min_bytes`, or all that remain.
    pub fn read_block(&mut self, min_bytes: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.range.len().min(min_bytes));
        while bytes.len() < min_bytes
            && let Some(chunk) = self.read_next_chunk(min_bytes - bytes.len())?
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

    /// Returns whether the disk, and not only the page cache, has an intact copy of `id`. A corrupt one is quarantined.
    pub fn has_intact_copy(&self, id: ObservationId) -> Result<bool> {
        match self.read_first_intact(id, PayloadReader::verify_on_disk) {
            Err(StoreError::Corrupt(_)) => Ok(false),
            result => Ok(result?.is_some()),
        }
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

    /// Runs `read` on `row`, and quarantines its record if that is corrupt. It first repeats the read without the page
    /// cache, which may have kept a wrong read. If the record is in a pack, or has just moved there, it updates `row`.
    pub(crate) fn read_row<T>(
        &self,
        row: &mut PayloadRow,
        mut read: impl FnMut(&PayloadRow, &Records) -> Result<T>,
    ) -> Result<T> {
        let records = &self.volume().records;
        let mut result = read(row, records);
        if result.as_ref().is_err_and(StoreError::is_unreadable_record)
            && let Some(current) = self.read_index(|connection| find_row(connection, row.location.alias))?
            && current.arrival == row.arrival
        {
            if current.is_packed() {
                if row.is_packed() {
                    self.open_pack(row.location.address)?.drop_cached_bytes();
                }
                *row = current;
                result = read(row, records);
            } else if matches!(result, Err(StoreError::Corrupt(_))) {
                result = read(row, &records.bypass_cache(row.location.get_end_address()));
            }
        }
        result.map_err(|error| self.handle_read_error(row, error))
    }

    /// Quarantines `row` if `error` calls for that, and returns the error for the reader.
    fn handle_read_error(&self, row: &PayloadRow, error: StoreError) -> StoreError {
        if !self.must_quarantine(row, &error) {
            return error;
        }
        let result = self.start_removal(row, &error).recv();
        result.ok().and_then(Result::err).unwrap_or(StoreError::Corrupt(row.location.alias))
    }

    /// Waits for the results of [`Self::start_quarantine`], and returns the number of removed rows.
    pub(crate) fn wait_for_removals(removals: Vec<mpsc::Receiver<Result<()>>>) -> Result<u64> {
        let mut removed_count = 0;
        for result in removals.iter().filter_map(|removal| removal.recv().ok()) {
            match result {
                Ok(()) => removed_count += 1,
                Err(StoreError::NotHeld(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(removed_count)
    }

    /// Returns whether `error`, from a read of `row`, removes the payload from the index. An I/O error may be transient,
    /// and no peer can replace a sole copy. So that stays, and is reported as unreadable until a retry has read it.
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

    /// Submits the removal of `row`, whose bytes are wrong. The result is an error if it was not removed, as after its
    /// deletion.
    pub(crate) fn start_quarantine(&self, row: &PayloadRow) -> mpsc::Receiver<Result<()>> {
        self.start_removal(row, &StoreError::Corrupt(row.location.alias))
    }

    /// Returns whether a second read from the disk also finds wrong bytes. A cable or a controller may have altered the first.
    fn confirm_corruption(&self, row: &PayloadRow) -> bool {
        matches!(row.verify_on_disk(&self.volume().records), Err(StoreError::Corrupt(_)))
    }

    /// As [`Self::start_quarantine`], after a read that failed with `error`.
    pub(crate) fn start_removal(&self, row: &PayloadRow, error: &StoreError) -> mpsc::Receiver<Result<()>> {
        let (alias, size_bytes) = (row.location.alias, row.location.size_bytes);
        let (volume, (sender, receiver)) = (self.volume().clone(), mpsc::channel());
        let is_corrupt = matches!(error, StoreError::Corrupt(_)) && (row.is_packed() || self.confirm_corruption(row));
        let change = Change::Quarantine { row: row.clone(), is_corrupt };
        volume.quarantine_count.fetch_add(1, Ordering::SeqCst);
        let mut recent_quarantines = self.volume().recent_quarantines.lock();
        if recent_quarantines.len() == MAX_RECENT_QUARANTINE_COUNT {
            recent_quarantines.pop_front();
        }
        recent_quarantines.push_back((row.id_prefix, Instant::now()));
        drop(recent_quarantines);
        let loss = row.is_whole().then(|| self.describe_loss(alias)).flatten();
        self.submit_change(change, move |result| {
            if let Some(log) = volume.header_log.as_ref().filter(|_| result.is_ok()) {
                log.append_blocks(loss);
            }
            match result {
                Ok(_) => (volume.listener)(Notice::Corrupted { alias, size_bytes }),
                Err(_) => _ = volume.quarantine_count.fetch_sub(1, Ordering::SeqCst),
            }
            let _ = sender.send(result.map(drop));
        });
        receiver
    }

    /// Returns when the removal of a corrupt or unreadable copy of `id` began, if it is among the latest.
    pub fn find_quarantine_time(&self, id: ObservationId) -> Option<Instant> {
        self.volume().recent_quarantines.lock().iter().rfind(|(prefix, _)| *prefix == id.to_prefix()).map(|(_, at)| *at)
    }

    /// Counts a removal from before any reader can miss its payload, and so before its [`Notice::Corrupted`].
    pub fn count_quarantines(&self) -> u64 {
        self.volume().quarantine_count.load(Ordering::SeqCst)
    }

    pub fn count_acknowledged_quarantines(&self) -> u64 {
        self.volume().acknowledged_quarantine_count.load(Ordering::SeqCst)
    }

    /// Notes that the node has published the effects of one [`Notice::Corrupted`]. Those of an earlier opening are ignored.
    pub fn acknowledge_quarantine(&self) {
        let increment = |count| (count < self.count_quarantines()).then_some(count + 1);
        let _ = self.volume().acknowledged_quarantine_count.fetch_update(Ordering::SeqCst, Ordering::SeqCst, increment);
    }

    /// Returns the sole copies whose last read failed.
    pub fn list_unreadable_sole_copies(&self) -> AliasSet {
        self.volume().unreadable.lock().keys().copied().collect()
    }
}

//! The record of one payload in the segments: prefix, envelope, chunk hashes and payload bytes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use cairn_model::alias::Alias;
use cairn_model::chunk::{ChunkHashes, get_table_bytes, hash_chunk};
use cairn_model::envelope::{Envelope, MAX_ENVELOPE_BYTES};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::{StorageClass, StorageProfile};

use crate::config::StoreConfig;
use crate::error::{Result, StoreError};
use crate::payload_store::PayloadStore;
use crate::segment_reader::SegmentReader;
use crate::segments::{SECTOR_BYTES, SEGMENT_BYTES, Segments};

/// Nonce (8), class (1), checksum (8) and envelope length (2).
const PREFIX_BYTES: usize = 19;
pub const MAX_PREFIX_BYTES: usize = PREFIX_BYTES + MAX_ENVELOPE_BYTES;
const CLASS_OFFSET: usize = 8;
/// Every other value means custody, so that damage to this byte cannot expose a sole copy to eviction.
const CACHE_MARK: u8 = 0xCA;
const CUSTODY_MARK: u8 = 0;
const SCAN_WINDOW_BYTES: u64 = 16 << 10;
/// A scan accepts a nonce with this many wrong bits. A guess still succeeds with a probability below 1e-9.
const MAX_WRONG_NONCE_BIT_COUNT: u32 = 8;
/// The number of records from which [`find_nonce`] takes the majority.
const NONCE_SAMPLE_COUNT: usize = 15;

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

    /// Returns the length of what precedes the chunk hashes.
    pub fn get_prefix_bytes(&self) -> usize {
        PREFIX_BYTES + usize::from(self.envelope_bytes)
    }

    pub fn get_chunk_addresses(&self, chunk_indexes: Range<u32>) -> Range<u64> {
        let get_address = |index: u32| self.get_payload_address(index.saturating_mul(CHUNK_BYTES).min(self.size_bytes));
        get_address(chunk_indexes.start)..get_address(chunk_indexes.end)
    }

    pub fn get_payload_address(&self, offset: u32) -> u64 {
        let head_bytes = self.get_prefix_bytes() + get_table_bytes(self.size_bytes);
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

impl RecordHead {
    pub fn encode(&self, nonce: u64) -> Vec<u8> {
        let envelope = self.envelope.as_bytes();
        let mut bytes = nonce.to_be_bytes().to_vec();
        bytes.put_u8(if self.class == StorageClass::Cache { CACHE_MARK } else { CUSTODY_MARK });
        bytes.put_i64(compute_checksum(self.location.address, envelope));
        bytes.put_u16(self.location.envelope_bytes);
        [&bytes, &envelope[..], self.hashes.as_table()].concat()
    }
}

/// The verified part of a head that precedes its chunk hashes.
pub struct RecordPrefix {
    pub location: Location,
    pub class: StorageClass,
    pub envelope: Envelope,
}

impl RecordPrefix {
    /// Returns `None` unless `bytes` start with an intact prefix that was written at `address`.
    pub fn parse(address: u64, bytes: &[u8]) -> Option<Self> {
        Self::parse_if(address, bytes, |checksum, envelope| compute_checksum(address, envelope) == checksum)
    }

    /// For a copy of a record at another `address`. Its checksum does not apply, so the caller verifies the signature.
    pub fn parse_moved(address: u64, bytes: &[u8]) -> Option<Self> {
        Self::parse_if(address, bytes, |_, _| true)
    }

    fn parse_if(address: u64, bytes: &[u8], is_intact: impl Fn(i64, &[u8]) -> bool) -> Option<Self> {
        let mut rest =
            bytes.get(CLASS_OFFSET..bytes.len().min(MAX_PREFIX_BYTES)).filter(|_| bytes.len() >= PREFIX_BYTES)?;
        let class = if rest.get_u8() == CACHE_MARK { StorageClass::Cache } else { StorageClass::Custody };
        let (checksum, envelope_bytes) = (rest.get_i64(), usize::from(rest.get_u16()));
        let intact = rest.get(..envelope_bytes).filter(|envelope| is_intact(checksum, envelope))?;
        let envelope = Envelope::parse(Bytes::copy_from_slice(intact)).ok()?;
        Some(Self { location: Location::new(&envelope, address), class, envelope })
    }

    /// Returns the head, with the hashes of the chunks that `read_chunk` supplies by address, if those match the envelope.
    pub fn verify_payload(
        self,
        read_chunk: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Option<RecordHead>> {
        let (location, mut hashes, mut chunk) = (self.location, ChunkHashes::default(), Vec::new());
        for offset in (0..location.size_bytes).step_by(CHUNK_BYTES as usize) {
            chunk.resize(CHUNK_BYTES.min(location.size_bytes - offset) as usize, 0);
            read_chunk(location.get_payload_address(offset), &mut chunk)?;
            hashes.0.push(hash_chunk(&chunk, offset, location.size_bytes));
        }
        let is_intact = hashes.compute_payload_hash() == self.envelope.header().payload_hash;
        Ok(is_intact.then(|| self.into_head(hashes)))
    }

    pub fn into_head(self, hashes: ChunkHashes) -> RecordHead {
        RecordHead { location: self.location, class: self.class, envelope: self.envelope, hashes }
    }
}

/// Returns the nonce of the records in `segments`, for a directory whose identity has no valid checksum. That is
/// `claimed_nonce`, unless none of the first records has it.
pub fn find_nonce(segments: Segments, profile: &StorageProfile, claimed_nonce: u64) -> Result<u64> {
    let records = Records::new(segments, profile, claimed_nonce);
    let mut addresses = 0..records.segments.find_end_address()?;
    let mut record_counts = BTreeMap::<u64, usize>::new();
    while record_counts.values().sum::<usize>() < NONCE_SAMPLE_COUNT
        && let Some((nonce, prefix)) = records.scan_prefixes(addresses.clone(), |_, _| true, &mut Vec::new())?
    {
        if nonce == claimed_nonce {
            return Ok(nonce);
        }
        *record_counts.entry(nonce).or_default() += 1;
        addresses.start = records.get_range(&prefix.location).end;
    }
    Ok(record_counts.into_iter().max_by_key(|(_, count)| *count).map_or(claimed_nonce, |(nonce, _)| nonce))
}

/// Returns 64 bits of a hash of `address` and `bytes`.
pub fn compute_checksum(address: u64, bytes: &[u8]) -> i64 {
    blake3::Hasher::new().update(&address.to_be_bytes()).update(bytes).finalize().as_bytes().as_slice().get_i64()
}

/// Returns whether a node of the store's fleet has signed the envelope.
pub type SignatureCheck = Arc<dyn Fn(&Envelope) -> bool + Send + Sync>;

pub struct Records {
    pub segments: Arc<Segments>,
    pub reader: SegmentReader,
    nonce: u64,
    /// Lets a scan accept a record with another nonce, as one has that was written under an earlier `store.json`.
    signature_check: Option<SignatureCheck>,
    /// A block where deletions must free whole blocks, and a sector in an archive.
    pub alignment_bytes: u64,
}

impl PayloadStore for Records {
    fn read_bytes(&self, addresses: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (addresses.end - addresses.start) as usize];
        self.reader.read_written_bytes(addresses.start, &mut bytes)?;
        Ok(bytes.into())
    }
}

impl Records {
    pub fn new(segments: Segments, profile: &StorageProfile, nonce: u64) -> Self {
        let alignment_bytes = if profile.is_archive { SECTOR_BYTES } else { 4096 };
        Self { nonce, alignment_bytes, ..Self::from_segments(segments) }
    }

    fn from_segments(segments: Segments) -> Self {
        let segments = Arc::new(segments);
        let reader = SegmentReader::new(segments.clone());
        Self { segments, reader, nonce: 0, signature_check: None, alignment_bytes: SECTOR_BYTES }
    }

    /// Returns the same records with the reader of [`SegmentReader::bypass_cache`].
    pub fn bypass_cache(&self, end_address: u64) -> Self {
        let (segments, signature_check) = (self.segments.clone(), self.signature_check.clone());
        Self { segments, reader: self.reader.bypass_cache(end_address), signature_check, ..*self }
    }

    pub fn open_writable(config: &StoreConfig, nonce: u64) -> io::Result<Self> {
        let fleet = config.fleet.clone();
        let signature_check = config.owner_fleet.clone().map(|owner| -> SignatureCheck {
            Arc::new(move |envelope| envelope.verify(&fleet, &*owner.signer).is_ok())
        });
        Ok(Self { signature_check, ..Self::new(Segments::open_writable(config)?, &config.get_profile(), nonce) })
    }

    /// For reads at known locations, which need neither the nonce nor the alignment.
    pub fn open_for_lookup(data_directory: &Path) -> Self {
        Self::from_segments(Segments::open_read_only(data_directory))
    }

    pub fn is_signed_by_fleet(&self, envelope: &Envelope) -> bool {
        self.signature_check.as_ref().is_some_and(|check| check(envelope))
    }

    /// Returns the addresses of the segments whose files lack a part of `range`.
    pub fn list_short_segments(&self, range: &Range<u64>) -> io::Result<Vec<Range<u64>>> {
        self.segments.list_short_segments(range, self.alignment_bytes)
    }

    /// Returns whether `range` reaches into a missing or truncated file. A whole segment stands for a file of unknown
    /// length.
    pub fn is_range_absent(&self, range: &Range<u64>) -> io::Result<bool> {
        if range.start.is_multiple_of(SEGMENT_BYTES) && range.end - range.start == SEGMENT_BYTES {
            return Ok(self.segments.read_file_length(range.start / SEGMENT_BYTES)? == 0);
        }
        Ok(!self.list_short_segments(range)?.is_empty())
    }

    pub fn get_range(&self, location: &Location) -> Range<u64> {
        location.address..location.get_end_address().next_multiple_of(self.alignment_bytes)
    }

    pub fn write_head(&self, head: &RecordHead) -> io::Result<()> {
        self.segments.write_at(head.location.address, &head.encode(self.nonce))
    }

    pub fn mark_custody(&self, location: &Location) -> io::Result<()> {
        self.segments.write_at(location.address + CLASS_OFFSET as u64, &[CUSTODY_MARK])
    }

    /// Returns the first aligned address in `range` whose block may hold data. `range` starts on an aligned address.
    pub fn find_aligned_data(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        Ok(self.segments.find_data(range)?.map(|address| address - address % self.alignment_bytes))
    }

    fn is_own_nonce(&self, nonce: u64) -> bool {
        (nonce ^ self.nonce).count_ones() <= MAX_WRONG_NONCE_BIT_COUNT
    }

    /// Yields the aligned offsets in `window` with their first eight bytes.
    fn iter_aligned_words<'a>(&self, window: &'a [u8]) -> impl Iterator<Item = (usize, u64)> + use<'a> {
        let offsets = (0..window.len()).step_by(self.alignment_bytes as usize);
        offsets.filter_map(|offset| Some((offset, u64::from_be_bytes(*window[offset..].first_chunk()?))))
    }

    /// Returns whether this store's nonce is at an aligned offset of `window`.
    pub fn contains_nonce(&self, window: &[u8]) -> bool {
        self.iter_aligned_words(window).any(|(_, word)| self.is_own_nonce(word))
    }

    /// Returns the first intact prefix that starts in `range` and that `is_accepted` with its nonce, and that nonce. Adds
    /// the sectors that it had to skip to `unreadable`.
    pub fn scan_prefixes(
        &self,
        mut range: Range<u64>,
        is_accepted: impl Fn(u64, &RecordPrefix) -> bool,
        unreadable: &mut Vec<Range<u64>>,
    ) -> io::Result<Option<(u64, RecordPrefix)>> {
        while let Some(start) = self.find_aligned_data(range.clone())? {
            let scanned_bytes = SCAN_WINDOW_BYTES.min(range.end - start) as usize;
            let mut window = vec![0; scanned_bytes + MAX_PREFIX_BYTES];
            let mut skipped = self.reader.read_readable_sectors(start, &mut window)?;
            let found = self.iter_aligned_words(&window[..scanned_bytes]).find_map(|(offset, nonce)| {
                let prefix = (nonce != 0).then(|| RecordPrefix::parse(start + offset as u64, &window[offset..]))??;
                is_accepted(nonce, &prefix).then_some((nonce, prefix))
            });
            // The caller goes on from the record, and so reads the later sectors again.
            let end_address = found.as_ref().map_or(range.end, |(_, prefix)| prefix.location.address);
            skipped.retain(|sectors| sectors.start < end_address);
            unreadable.extend(skipped.into_iter().map(|sectors| sectors.start..sectors.end.min(end_address)));
            if found.is_some() {
                return Ok(found);
            }
            range.start = start + scanned_bytes as u64;
        }
        Ok(None)
    }

    /// As [`Self::scan_prefixes`], for the records of this store.
    pub fn find_prefix(&self, range: Range<u64>, unreadable: &mut Vec<Range<u64>>) -> io::Result<Option<RecordPrefix>> {
        let is_own =
            |nonce, prefix: &RecordPrefix| self.is_own_nonce(nonce) || self.is_signed_by_fleet(&prefix.envelope);
        Ok(self.scan_prefixes(range, is_own, unreadable)?.map(|(_, prefix)| prefix))
    }

    /// Returns the first record inside `range` whose whole payload is intact. `range` starts on an aligned address. Adds
    /// the addresses to `unreadable` where a media error may have hidden an earlier one.
    pub fn find_whole_record(&self, range: Range<u64>, unreadable: &mut Vec<Range<u64>>) -> Result<Option<RecordHead>> {
        self.find_record_starting_in(range.clone(), range.end, unreadable)
    }

    /// As [`Self::find_whole_record`], for a record that may extend beyond `range`, up to `end_address`.
    pub fn find_record_starting_in(
        &self,
        mut range: Range<u64>,
        end_address: u64,
        unreadable: &mut Vec<Range<u64>>,
    ) -> Result<Option<RecordHead>> {
        while let Some(prefix) = self.find_prefix(range.clone(), unreadable)? {
            let claimed = self.get_range(&prefix.location);
            // An incomplete record may be a stale one, inside which a newer record starts.
            range.start = claimed.start + self.alignment_bytes;
            if claimed.end <= end_address {
                match self.verify_unindexed(prefix) {
                    Err(error) if error.is_media_error() => unreadable.push(claimed),
                    Err(error) if error.is_unreadable_record() => {}
                    result => return result.map(Some),
                }
            }
        }
        Ok(None)
    }

    /// Verifies the whole payload against its header, and rewrites the chunk hashes if only they are damaged.
    fn verify_unindexed(&self, prefix: RecordPrefix) -> Result<RecordHead> {
        let location = prefix.location;
        let head = prefix.verify_payload(|address, chunk| self.reader.read_written_bytes(address, chunk))?;
        let head = head.ok_or(StoreError::Corrupt(location.alias))?;
        if !head.hashes.as_table().is_empty() && self.read_head(&location).is_err() {
            self.write_head(&head)?;
        }
        Ok(head)
    }
}

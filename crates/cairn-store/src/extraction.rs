//! Reading the observations out of another node's data directory. It needs no index or identity, and writes nothing.

use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use cairn_model::envelope::Envelope;
use cairn_model::storage::{StorageClass, get_allocated_bytes};

use crate::binding::Binding;
use crate::directory::{GENERATION_FILE, read_generation, read_record_footprint_bytes, read_segment_count};
use crate::error::{Result, ignore_not_found};
use crate::identity::Identity;
use crate::index::file::IndexFile;
use crate::index_view::IndexView;
use crate::payload_store::PayloadStore;
use crate::quarantine::{CONTROL_RECORDS_FILE, MISSING_RECORDS_FILE, Quarantine, QuarantineReader};
use crate::record::{RecordHead, Records};
use crate::recovery::{is_rebuild_unfinished, is_zero, merge_ranges};
use crate::segments::{SEGMENT_BYTES, SEGMENT_DIRECTORY};

const READ_BLOCK_BYTES: u64 = 64 << 10;

/// What an extraction finds. The caller checks the signatures.
pub enum Extracted {
    /// The `payload` matches the envelope.
    Whole { envelope: Envelope, payload: Bytes },
    /// A record whose payload is incomplete, damaged or unreadable. It is in custody, or no index tells what it is.
    Damaged(Envelope),
    /// Describes bytes that may have been an observation.
    Unidentified(String),
}

/// Reads the segments and the quarantine of a data directory.
pub struct Extraction {
    directory: PathBuf,
    records: Records,
}

impl Extraction {
    pub fn is_data_directory(directory: &Path) -> Result<bool> {
        Ok(ignore_not_found(directory.join(SEGMENT_DIRECTORY).metadata())?.is_some_and(|metadata| metadata.is_dir()))
    }

    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), records: Records::open_for_lookup(directory) }
    }

    /// Returns the name of the directory's node, if its identity is intact.
    pub fn read_node_name(&self) -> Option<String> {
        Identity::read(&self.directory).ok().map(|identity| identity.node)
    }

    /// Returns whether the directory is known to belong to a fleet whose CA certificate has another hash than `fleet_hash`.
    pub fn has_other_fleet(&self, fleet_hash: &blake3::Hash) -> bool {
        Binding::read_file(&self.directory).ok().flatten().is_some_and(|binding| !binding.has_fleet(fleet_hash))
    }

    /// Returns whether a running node has locked the directory.
    pub fn is_in_use(&self) -> bool {
        let file = std::fs::File::open(self.directory.join(GENERATION_FILE));
        file.is_ok_and(|file| matches!(file.try_lock_shared(), Err(std::fs::TryLockError::WouldBlock)))
    }

    /// Returns whether no node has run on the directory, as on the one that a new bundle has.
    pub fn is_unused(&self) -> Result<bool> {
        Ok(IndexFile::without_checksums(&self.directory).is_empty()?
            && self.records.segments.find_end_address()? == 0
            && Binding::read_file(&self.directory)?.is_none())
    }

    /// Returns whether the index is readable and has every synced commit, so that it lists each acknowledged record.
    fn has_current_index(&self) -> Result<bool> {
        // Every release writes the bound. Without it, the index may also lack its log.
        let Some(min_generation) = read_generation(&self.directory) else { return Ok(false) };
        let generation =
            IndexView::open(&self.directory).ok().flatten().and_then(|index| index.read_generation().ok()?);
        Ok(generation >= Some(min_generation) && !is_rebuild_unfinished(&self.directory)?)
    }

    /// Returns whether the index shows which payloads are only in the station's archive. A lost or rebuilt one does not.
    pub fn lists_packed_payloads(&self) -> Result<bool> {
        let state = IndexView::open(&self.directory).ok().flatten().and_then(|index| index.read_archive_state().ok());
        Ok(state.is_some_and(|state| state.is_synchronized) && self.has_current_index()?)
    }

    /// Passes what it finds to `visit`, until that returns false.
    pub fn visit_records(&self, mut visit: impl FnMut(Extracted) -> bool) -> Result<()> {
        if self.visit_segments(&mut visit)? {
            self.visit_quarantine(&mut visit)?;
        }
        Ok(())
    }

    /// Returns false once `visit` has.
    fn visit_segments(&self, visit: &mut impl FnMut(Extracted) -> bool) -> Result<bool> {
        let (records, mut unreadable) = (&self.records, Vec::new());
        let mut addresses = 0..records.segments.find_end_address()?;
        let (mut claimed_end, mut unclaimed, mut found_bytes) = (0, Vec::new(), 0);
        // An index names a lost record, and tells it from the remains of an unfinished write.
        let has_index = self.has_current_index()?;
        let find_unclaimed_bytes = |addresses| if has_index { Ok(None) } else { self.find_nonzero_block(addresses) };
        while let Some((_, prefix)) = records.scan_prefixes(addresses.clone(), |_, _| true, &mut unreadable)? {
            let (location, envelope) = (prefix.location, prefix.envelope);
            let payload = match records.read_bytes(location.get_payload_address(0)..location.get_end_address()) {
                Err(error) if error.is_unreadable_record() => None,
                result => Some(result?).filter(|payload| blake3::hash(payload) == envelope.header().payload_hash),
            };
            unclaimed.extend(find_unclaimed_bytes(claimed_end..location.address)?);
            found_bytes += get_allocated_bytes(location.size_bytes);
            claimed_end = claimed_end.max(records.get_range(&location).end);
            // An incomplete record may be a stale one, inside which a newer record starts.
            addresses.start = location.address + records.alignment_bytes;
            let extracted = match payload {
                Some(payload) => {
                    addresses.start = records.get_range(&location).end;
                    Extracted::Whole { envelope, payload }
                }
                None if prefix.class == StorageClass::Custody || !has_index => Extracted::Damaged(envelope),
                None => continue,
            };
            if !visit(extracted) {
                return Ok(false);
            }
        }
        unclaimed.extend(find_unclaimed_bytes(claimed_end..addresses.end)?);
        let unreadable =
            merge_ranges(unreadable).into_iter().map(|range| format!("addresses {range:?} are unreadable"));
        let unclaimed = unclaimed.into_iter().map(|address| format!("the bytes at address {address} are in no record"));
        let mut missing = Vec::new();
        let segment_count = read_segment_count(&self.directory).max(addresses.end.div_ceil(SEGMENT_BYTES));
        for segment in (0..segment_count).filter(|_| !has_index) {
            if records.segments.read_file_length(segment)? == 0 {
                missing.push(format!("the file of segment {segment} is missing or empty"));
            }
        }
        missing.extend(self.describe_unlisted_loss(has_index, found_bytes)?);
        Ok(unreadable.chain(unclaimed).chain(missing).map(Extracted::Unidentified).all(visit))
    }

    /// Returns why the segments, whose records have a footprint of `found_bytes`, may lack records that no index lists.
    /// Zeros look like free space, and a truncated file like one that was never longer.
    fn describe_unlisted_loss(&self, has_index: bool, found_bytes: u64) -> Result<Option<String>> {
        let quarantine = Quarantine::new(&self.directory, 0);
        Ok(match read_record_footprint_bytes(&self.directory) {
            _ if quarantine.has_marker(MISSING_RECORDS_FILE)? => {
                Some(format!("quarantine/{MISSING_RECORDS_FILE} says that the segments may lack records"))
            }
            Some(expected_bytes) if !has_index && expected_bytes > found_bytes => Some(format!(
                "the segments lack records of about {} bytes that the lost index listed",
                expected_bytes - found_bytes
            )),
            None if !has_index || quarantine.has_marker(CONTROL_RECORDS_FILE)? => Some(
                "the segments may lack records: the index was lost or lacks commits, and `generation` does not have \
                 their total size, which releases up to 0.3.0 did not write"
                    .into(),
            ),
            _ => None,
        })
    }

    fn find_nonzero_block(&self, mut addresses: Range<u64>) -> Result<Option<u64>> {
        while let Some(start) = self.records.segments.find_data(addresses.clone())? {
            let mut block = vec![0; READ_BLOCK_BYTES.min(addresses.end - start) as usize];
            self.records.reader.read_readable_sectors(start, &mut block)?;
            if !is_zero(&block) {
                return Ok(Some(start));
            }
            addresses.start = start + block.len() as u64;
        }
        Ok(None)
    }

    fn visit_quarantine(&self, visit: &mut impl FnMut(Extracted) -> bool) -> Result<()> {
        for path in Quarantine::new(&self.directory, 0).list_record_files()? {
            let mut reader = QuarantineReader::open(&path)?;
            while let Some(RecordHead { location, envelope, .. }) = reader.read_record()? {
                let payload = reader.read_bytes(location.get_payload_address(0)..location.get_end_address())?;
                if !visit(Extracted::Whole { envelope, payload }) {
                    return Ok(());
                }
            }
            if reader.has_damaged_bytes && !visit(Extracted::Unidentified(format!("{} is damaged", path.display()))) {
                break;
            }
        }
        Ok(())
    }
}

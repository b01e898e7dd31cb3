//! What a rebuild takes from a damaged index: the control records, the custody, the records to find again, and a
//! station's pending headers.
//!
//! It is kept in the file `rebuild` from before the index is deleted until the new one is complete. A start that finds
//! the file begins the rebuild again, so a crash during a rebuild loses nothing.
//!
//! A media error does not show that the index is damaged. The opening fails, until the error has lasted for
//! [`UNREADABLE_INDEX_TIMEOUT`].

mod pending_headers;

use std::fs;
use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, StreamId};
use cairn_model::fleet::Fleet;
use cairn_model::storage::LostPayload;
use prost::Message;
use rusqlite::Connection;

use self::pending_headers::{SalvagedBlock, read_pending_blocks, restore_pending_blocks};
use super::probe::find_rows_beyond_files;
use crate::directory::{
    DAMAGED_GENERATION, Directory, read_generation, read_unmarked_custody, remove_if_present, sync_directory,
    write_file_atomically,
};
use crate::error::{Result, StoreError, ignore_unlisted_file, is_media_error};
use crate::index::damage::{DamagedRange, insert_damaged_range, insert_loss, read_damaged_ranges, read_losses};
use crate::index::file::IndexFile;
use crate::index::read::{read_alias_set, read_entries};
use crate::index::row::find_row;
use crate::index::write::IndexChange;
use crate::rebuild::is_index_incomplete;
use crate::record::Records;
use crate::segments::SEGMENT_BYTES;

const SALVAGE_FILE: &str = "rebuild";
/// Empty. Its modification time is that of the first failure to read the index since the last successful opening.
const UNREADABLE_INDEX_FILE: &str = "unreadable-index";
const UNREADABLE_INDEX_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Message)]
struct Entry {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

/// A payload that is lost unless the rebuild finds it whole.
#[derive(Message)]
struct SoleCopy {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, tag = "2")]
    sequence: u32,
    #[prost(fixed64, optional, tag = "3")]
    id_prefix: Option<u64>,
    /// The addresses of its record; both are 0 if its row was unreadable.
    #[prost(uint64, tag = "4")]
    start_address: u64,
    #[prost(uint64, tag = "5")]
    end_address: u64,
}

impl SoleCopy {
    fn new(alias: Alias, id_prefix: Option<u64>) -> Self {
        Self { stream: alias.stream.0, sequence: alias.sequence, id_prefix, start_address: 0, end_address: 0 }
    }
}

/// Addresses that reach into a missing or truncated file. No new record may go there, since the file may be restored.
#[derive(Message)]
struct AbsentRange {
    #[prost(fixed64, optional, tag = "1")]
    stream: Option<u64>,
    #[prost(uint32, optional, tag = "2")]
    sequence: Option<u32>,
    #[prost(uint64, tag = "3")]
    start_address: u64,
    #[prost(uint64, tag = "4")]
    end_address: u64,
}

impl From<DamagedRange> for AbsentRange {
    fn from(DamagedRange { addresses, alias }: DamagedRange) -> Self {
        let (stream, sequence) = alias.map(|alias| (alias.stream.0, alias.sequence)).unzip();
        Self { stream, sequence, start_address: addresses.start, end_address: addresses.end }
    }
}

impl From<&AbsentRange> for DamagedRange {
    fn from(range: &AbsentRange) -> Self {
        let to_alias = |(stream, sequence)| Alias { stream: StreamId(stream), sequence };
        Self {
            addresses: range.start_address..range.end_address,
            alias: range.stream.zip(range.sequence).map(to_alias),
        }
    }
}

#[derive(Message)]
pub struct Salvage {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<Entry>,
    #[prost(message, repeated, tag = "2")]
    sole_copies: Vec<SoleCopy>,
    /// A record's own mark of custody may not have been written.
    #[prost(message, optional, tag = "3")]
    custody: Option<EncodedAliasSet>,
    #[prost(message, repeated, tag = "4")]
    absent_ranges: Vec<AbsentRange>,
    /// The payloads in missing or truncated files. A missing file counts as one if its rows are unknown.
    #[prost(uint64, tag = "5")]
    pub missing_count: u64,
    /// The old index had every synced commit, and each read of its rows succeeded. So each lost sole copy has a name.
    #[prost(bool, tag = "6")]
    pub is_complete: bool,
    #[prost(message, repeated, tag = "7")]
    pending_blocks: Vec<SalvagedBlock>,
}

pub fn is_rebuild_unfinished(directory: &Path) -> io::Result<bool> {
    let path = directory.join(SALVAGE_FILE);
    Ok(ignore_unlisted_file(&path, path.metadata())?.is_some())
}

/// Removes the files of a rebuild, after an opening that has succeeded.
pub fn finish_rebuild(directory: &Path) -> io::Result<()> {
    for path in [SALVAGE_FILE, UNREADABLE_INDEX_FILE].map(|name| directory.join(name)) {
        if path.try_exists()? {
            remove_if_present(&path)?;
            sync_directory(directory)?;
        }
    }
    Ok(())
}

pub fn is_index_marked_unreadable(directory: &Path) -> io::Result<bool> {
    directory.join(UNREADABLE_INDEX_FILE).try_exists()
}

/// Makes the next opening read the whole index, and starts the timeout of [`check_read_timeout`].
pub fn mark_index_unreadable(directory: &Path) -> io::Result<()> {
    if !is_index_marked_unreadable(directory)? {
        write_file_atomically(&directory.join(UNREADABLE_INDEX_FILE), &[])?;
    }
    Ok(())
}

/// Refuses the directory, unless the rebuild `is_forced` or the index has been unreadable for long enough.
pub fn check_read_timeout(directory: &Path, is_forced: bool, cause: &dyn std::fmt::Display) -> Result<()> {
    mark_index_unreadable(directory)?;
    let path = directory.join(UNREADABLE_INDEX_FILE);
    let age = path.metadata()?.modified()?.elapsed().unwrap_or_else(|future| future.duration());
    let remaining = UNREADABLE_INDEX_TIMEOUT.saturating_sub(age);
    if is_forced || remaining.is_zero() {
        return Ok(());
    }
    let reason = format!(
        "{cause}; check the disk, and start again. If the error lasts for {} s more, a start rebuilds the index, without \
         any unreadable control records; `cairn repair --rebuild-index` does that at once",
        remaining.as_secs()
    );
    Err(StoreError::from_directory(directory, reason))
}

/// The failed reads of the old index that a salvage has gone on without.
#[derive(Default)]
struct SkippedReads {
    /// The first error that shows no damage, so that a later start may read more.
    transient_error: Option<StoreError>,
    has_error: bool,
}

impl SkippedReads {
    fn record_error(&mut self, error: StoreError) {
        self.has_error = true;
        if !matches!(error, StoreError::IndexDamaged(_)) {
            self.transient_error.get_or_insert(error);
        }
    }

    fn skip_error<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.record_error(error)).ok()
    }
}

impl Salvage {
    /// Returns the salvage of an unfinished rebuild, or else takes it from `index_file` and makes it durable.
    pub fn prepare(directory: &Directory, index_file: &IndexFile, records: &Records, is_forced: bool) -> Result<Self> {
        let path = directory.path.join(SALVAGE_FILE);
        match ignore_unlisted_file(&path, fs::read(&path)) {
            Err(error) if is_media_error(&error) => {
                check_read_timeout(&directory.path, is_forced, &format!("cannot read {SALVAGE_FILE}: {error}"))?;
            }
            result => {
                if let Some(salvage) = result?.and_then(|bytes| Self::decode_file(&bytes)) {
                    return Ok(salvage);
                }
            }
        }
        let mut skipped = SkippedReads::default();
        let connection = index_file.open_reader();
        let mut salvage = Self::default();
        if let Ok(connection) = &connection
            && directory.profile.has_sole_copies
        {
            salvage.sole_copies = list_sole_copies(connection, records, &mut skipped);
        }
        if let Ok(connection) = &connection
            && !directory.profile.is_archive
        {
            salvage.custody =
                skipped.skip_error(read_alias_set(connection, "custody")).map(|custody| custody.to_encoded());
        }
        if let Ok(connection) = &connection
            && directory.profile.is_archive
        {
            salvage.pending_blocks = read_pending_blocks(connection, &directory.path);
        }
        match connection.as_ref().map_err(Clone::clone).and_then(|it| salvage.add_absent_records(it, records)) {
            Err(error) if error.is_index_damage() => skipped.record_error(error),
            result => result?,
        }
        let is_outdated = connection.as_ref().is_ok_and(|it| has_lost_commits(it, &directory.path, &mut skipped));
        let is_incomplete =
            connection.as_ref().is_ok_and(|it| skipped.skip_error(is_index_incomplete(it)) == Some(true));
        if let Some(error) = &skipped.transient_error {
            check_read_timeout(&directory.path, is_forced, error)?;
        }
        salvage.is_complete = !is_outdated && !is_incomplete && !skipped.has_error;
        if !salvage.is_complete {
            salvage.add_missing_segments(directory, records);
        }
        if let Some(mut custody) = read_unmarked_custody(&directory.path).filter(|it| !it.is_empty()) {
            custody.insert_all(&salvage.get_custody());
            salvage.custody = Some(custody.to_encoded());
        }
        if is_outdated {
            tracing::error!("the latest control records are lost");
            directory.quarantine.mark_control_records_lost()?;
        }
        // The control records depend on each other, so a part of them is not used.
        match connection.and_then(|connection| read_entries(&connection)) {
            Ok(entries) => salvage.entries = entries.into_iter().map(|(key, value)| Entry { key, value }).collect(),
            Err(error) if !error.is_index_damage() => return Err(error),
            Err(error) => {
                if matches!(error, StoreError::IndexUnreadable(_)) {
                    check_read_timeout(&directory.path, is_forced, &error)?;
                }
                tracing::error!(%error, "the control records are lost");
                salvage.is_complete = false;
                directory.quarantine.mark_control_records_lost()?;
                // They included the node's list of earlier losses.
                let earlier =
                    directory.quarantine.list_aliases().into_iter().filter(|_| directory.profile.has_sole_copies);
                salvage.sole_copies.extend(earlier.map(|alias| SoleCopy::new(alias, None)));
            }
        }
        let body = salvage.encode_to_vec();
        write_file_atomically(&path, &[blake3::hash(&body).as_bytes(), &body[..]].concat())?;
        Ok(salvage)
    }

    /// Adds the absent ranges that a start has recorded, or would record.
    fn add_absent_records(&mut self, connection: &Connection, records: &Records) -> Result<()> {
        let recorded = read_damaged_ranges(connection);
        for range in recorded.iter().flatten() {
            if records.is_range_absent(&range.addresses)? {
                self.absent_ranges.push(range.clone().into());
            }
        }
        let rows = find_rows_beyond_files(connection, records)?;
        let custody = read_alias_set(connection, "custody").ok();
        let may_be_custody = |alias| custody.as_ref().is_none_or(|custody| custody.contains(alias));
        for row in rows.iter().filter(|row| row.is_whole() && may_be_custody(row.location.alias)) {
            let range = DamagedRange { addresses: records.get_range(&row.location), alias: Some(row.location.alias) };
            self.absent_ranges.push(range.into());
        }
        self.missing_count = AliasSet::from_iter(rows.iter().map(|row| row.location.alias)).len();
        recorded.map(drop)
    }

    /// For an index that cannot tell which records the missing files had.
    fn add_missing_segments(&mut self, directory: &Directory, records: &Records) {
        let mut file_count = 0;
        for segment in 0..directory.min_segment_count.max(records.segments.get_segment_count()) {
            if !records.segments.is_writable(segment) {
                tracing::error!(segment, "the file of a segment is missing");
                let addresses = segment * SEGMENT_BYTES..(segment + 1) * SEGMENT_BYTES;
                self.absent_ranges.push(DamagedRange { addresses, alias: None }.into());
                file_count += 1;
            }
        }
        self.missing_count = self.missing_count.max(file_count);
    }

    fn decode_file(bytes: &[u8]) -> Option<Self> {
        let (hash, body) = bytes.split_first_chunk::<32>()?;
        Self::decode(body).ok().filter(|_| blake3::hash(body) == *hash)
    }

    pub fn has_absent_ranges(&self) -> bool {
        !self.absent_ranges.is_empty()
    }

    pub fn get_custody(&self) -> AliasSet {
        self.custody.as_ref().and_then(|custody| custody.to_set().ok()).unwrap_or_default()
    }

    /// Fills an empty index. Indexing a whole payload then removes its loss.
    pub fn restore_tables(&self, change: &mut IndexChange, fleet: &Fleet) -> Result<()> {
        restore_pending_blocks(&self.pending_blocks, change, fleet)?;
        self.entries.iter().try_for_each(|entry| change.set_entry(&entry.key, Some(&entry.value)))?;
        self.absent_ranges.iter().try_for_each(|range| insert_damaged_range(change.connection, &range.into()))?;
        for copy in &self.sole_copies {
            let alias = Alias { stream: StreamId(copy.stream), sequence: copy.sequence };
            insert_loss(change.connection, &LostPayload { alias, id_prefix: copy.id_prefix })?;
            let addresses = copy.start_address..copy.end_address;
            if !addresses.is_empty() {
                insert_damaged_range(change.connection, &DamagedRange { addresses, alias: Some(alias) })?;
            }
        }
        Ok(())
    }
}

/// Skips whatever cannot be read: the scan of the records reports those losses too, with less detail.
fn list_sole_copies(connection: &Connection, records: &Records, skipped: &mut SkippedReads) -> Vec<SoleCopy> {
    let losses = skipped.skip_error(read_losses(connection)).unwrap_or_default();
    let mut copies: Vec<_> = losses.iter().map(|loss| SoleCopy::new(loss.alias, loss.id_prefix)).collect();
    for alias in skipped.skip_error(read_alias_set(connection, "custody")).unwrap_or_default().iter() {
        match skipped.skip_error(find_row(connection, alias)) {
            Some(Some(row)) if row.is_whole() => {
                let addresses = records.get_range(&row.location);
                let copy = SoleCopy::new(alias, Some(row.id_prefix));
                copies.push(SoleCopy { start_address: addresses.start, end_address: addresses.end, ..copy });
            }
            Some(_) => {}
            None => copies.push(SoleCopy::new(alias, None)),
        }
    }
    copies
}

fn has_lost_commits(connection: &Connection, directory: &Path, skipped: &mut SkippedReads) -> bool {
    let generation = connection.query_row("SELECT generation FROM state", [], |row| row.get::<_, i64>(0));
    let min_generation = read_generation(directory).filter(|generation| *generation != DAMAGED_GENERATION);
    skipped.skip_error(generation.map_err(Into::into)).is_some_and(|generation| Some(generation) < min_generation)
}

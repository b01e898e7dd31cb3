//! Opening a store. Recovery frees only bytes that it can explain, and reports every sole copy that it cannot serve.
//!
//! 1. `probe` removes the rows whose records are gone.
//! 2. Whole records in the `gaps`, the space that the index does not claim, are adopted. Gaps are read from the disk.
//! 3. `triage` decides what the other bytes in the gaps are. Partial payloads are adopted, and damaged bytes are copied
//!    to the quarantine. They stay where they are if that fails, as do bytes that could not be read.
//! 4. The rest of the gaps is freed.
//! 5. Intact records in the quarantine are adopted (`quarantined`).
//!
//! Rebuilding a damaged index is the same procedure, starting from an empty index and the `salvage` of the old one. A
//! station with a large store leaves that to the [`crate::rebuild`] in the background.
//!
//! | Event | Result |
//! | --- | --- |
//! | A start cannot examine a listed segment file | It fails, and names the file. Check the file system, or move the file away. |
//! | A write would go to a segment file that has appeared since the start | It fails. The node restarts and rebuilds its index. |
//! | `store.json` or its copy is damaged | The start restores it from the other. If both are, run `cairn repair`. |
//! | One wrong bit in a page of the index | Reads correct it, and log a warning. |
//!
//! When the index is rebuilt: A station's newest 256 MiB of pending headers survive if their pages are intact. So do
//! control records; otherwise the status warns. It also warns, until you delete `quarantine/records-missing`, if the
//! segments may lack records that the old index cannot name.

mod gaps;
mod probe;
mod quarantined;
mod salvage;
mod triage;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::envelope::Envelope;
use cairn_model::item::Item;
use cairn_model::storage::{
    LostPayload, PartialPayload, RESTORED_KEY, RestoredState, StorageClass, StorageProfile, get_allocated_bytes,
};
use prost::Message as _;
use roaring::RoaringBitmap;

use self::gaps::{Gaps, find_gaps};
pub use self::gaps::{merge_ranges, subtract_ranges};
use self::probe::{MissingRow, find_rows_without_records};
pub use self::salvage::{Salvage, finish_rebuild, is_rebuild_unfinished, mark_index_unreadable};
use self::salvage::{check_read_timeout, is_index_marked_unreadable};
pub use self::triage::is_zero;
use self::triage::{Finding, Triage};
use crate::committer::Committer;
use crate::config::StoreConfig;
use crate::directory::{Directory, is_nearly_full, read_generation, read_record_footprint_bytes};
use crate::disk_record::{DiskHistory, has_had_index};
use crate::early_eviction::{forget_freed_records, has_freed_records, make_room_for_start};
use crate::error::{Result, StoreError};
use crate::index::INDEX_FILE;
use crate::index::consistency::{check_consistency, check_structure};
use crate::index::damage::{
    DamagedRange, clear_damaged_ranges, delete_damaged_range, insert_damaged_range, insert_loss, read_damaged_ranges,
    read_losses,
};
use crate::index::file::{IndexFile, reload_index_files};
use crate::index::headers::read_restored_headers;
use crate::index::item_row::ItemDecoder;
use crate::index::read::{read_alias_set, read_entries, read_unmarked_aliases};
use crate::index::row::{PayloadRow, find_row, select_rows};
use crate::index::streams::{read_changed_streams, read_live_alias_set, read_retired_item_count};
use crate::index::write::{Durability, Index, IndexChange};
use crate::packs::read_archive_state;
use crate::quarantine::{CONTROL_RECORDS_FILE, MISSING_RECORDS_FILE, OTHER_DISK_FILE};
use crate::rebuild::{
    INTERIM_ENTRY_KEY, InterimState, MAX_MERGE_COUNT, UNEXAMINED_ENTRY_KEY, install_merged_index, merge_interim_index,
    plan_rebuild, read_interim_state, read_unexamined_state, remove_rebuild_files,
};
use crate::record::{Location, RecordHead, Records};
use crate::retention::index_record;
use crate::space::Allocator;
use crate::upgrade::{read_index_bytes, upgrade_index};
use crate::volume::{Space, Volume};
use crate::zero_fill::ZeroFill;

/// A larger index would take too long to read at a start. Its damage is found when a read meets it.
const MAX_CHECKED_INDEX_BYTES: u64 = 32 << 20;
/// A record that one wrong read has hidden would be freed.
const ADOPTION_PASS_COUNT: usize = 2;
const ADOPTION_BATCH_COUNT: usize = 1024;
/// The log of one such batch fits in the reserved space.
const FULL_DISK_BATCH_COUNT: usize = 16;

/// The cause of a rebuild that takes over from one in the background.
const UNFINISHED_CAUSE: &str = "its rebuild in the background is unfinished";

/// How much of the directory an opening examines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thoroughness {
    /// As much as a node can afford at every start.
    Start,
    /// The whole index, every head and every gap. An identity of which both copies are damaged is replaced.
    Repair,
    /// As `Repair`, and the index is rebuilt even if it passes.
    Rebuild,
}

pub struct RecoveredStore {
    pub committer: Committer,
    pub index_file: IndexFile,
    pub state: RestoredState,
    /// Why the index was rebuilt, if it was.
    pub rebuild_cause: Option<String>,
    /// The number of rows that were removed because their records were gone.
    pub missing_count: usize,
}

pub fn recover_store(config: &StoreConfig, thoroughness: Thoroughness) -> Result<RecoveredStore> {
    let mut directory = Directory::open(config, thoroughness != Thoroughness::Start)?;
    let records = Records::open_writable(config, directory.identity.nonce)?;
    records.segments.sync_names()?;
    let is_forced = thoroughness == Thoroughness::Rebuild;
    let mut index_file = match IndexFile::detect_format(&config.directory) {
        Err(error @ StoreError::IndexUnreadable(_)) => {
            check_read_timeout(&config.directory, is_forced, &error)?;
            IndexFile::with_checksums(&config.directory)
        }
        result => result?,
    };
    let mut was_opened = has_had_index(&config.directory, &records.segments)?;
    let history = DiskHistory::read_for_store(config, &directory.identity);
    if let Some(history) = &history
        && history.check_directory(was_opened || index_file.is_empty().is_ok_and(|is_empty| !is_empty))?
        && !was_opened
    {
        (was_opened, directory.min_segment_count) = (true, 1);
    }
    let open_index = |index_file: &mut IndexFile, is_disk_full| {
        if is_forced {
            return Err(StoreError::from_index_damage("the operator asked for a rebuild"));
        }
        if is_rebuild_unfinished(&config.directory)? {
            return Err(StoreError::from_index_damage("an earlier rebuild was interrupted"));
        }
        if index_file.is_empty()? && was_opened {
            return Err(StoreError::from_index_damage("it is missing"));
        }
        upgrade_index(config, &directory, &records, index_file, is_disk_full)?;
        directory.write_identity()?;
        index_file.add_checksums()?;
        let recover_index = || Recovery::new(config, &directory, &records, index_file)?.recover_index(thoroughness);
        let recovered = recover_index()?;
        directory.write_binding()?;
        let Some(interim) = read_interim_state(&recovered.index.connection)?.filter(|interim| interim.is_built) else {
            return Ok(recovered);
        };
        let missing_count = recovered.missing_count;
        match merge_interim_index(config, recovered.index, interim, &records) {
            Ok(()) => install_merged_index(config, index_file)?,
            Err(error) => tracing::error!(%error, "cannot change to the rebuilt index; building it again"),
        }
        recover_index()
            .map(|recovered| Recovered { missing_count: missing_count + recovered.missing_count, ..recovered })
    };
    let first_result = loop {
        let cause = match directory.retry_with_reserved_space(|is_full| open_index(&mut index_file, is_full)) {
            Err(error) if error.is_storage_full() => error,
            result => break result,
        };
        match make_room_for_start(config, &records, &index_file) {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot free cache for the start"),
        }
        let message = format!(
            "the disk of data directory {:?} is full; free some space on it, because a start deletes no unsaved \
             observation, possible last copy or archived payload ({cause})",
            config.directory
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, message).into());
    };
    if let Err(error @ StoreError::IndexUnreadable(_)) = &first_result {
        check_read_timeout(&config.directory, is_forced, error)?;
    }
    let (recovered, rebuild_cause) = match first_result {
        Err(StoreError::IndexDamaged(cause) | StoreError::IndexUnreadable(cause)) => {
            let may_defer = thoroughness == Thoroughness::Start && cause != UNFINISHED_CAUSE;
            tracing::warn!(%cause, "rebuilding the damaged index from the records");
            let rebuild_index = |has_failed: bool| {
                let is_disk_full = has_failed || is_nearly_full(&config.directory);
                // One wrong read may have stayed in the cache.
                reload_index_files(&config.directory)?;
                let salvage = Salvage::prepare(&directory, &index_file, &records, is_forced)?;
                directory.write_identity()?;
                directory.write_binding()?;
                let interim = plan_rebuild(config, &records, &salvage, &mut index_file, may_defer && !is_disk_full)?;
                Recovery { is_disk_full, ..Recovery::new(config, &directory, &records, &index_file)? }
                    .rebuild_index(&salvage, interim)
            };
            (directory.retry_with_reserved_space(rebuild_index)?, Some(cause))
        }
        result => (result?, None),
    };
    let Recovered { mut index, allocator, partials, retained, unreadable, missing_count, mut state, .. } = recovered;
    // A repair takes no put, so it leaves the history to the next start.
    let history = history.filter(|_| thoroughness == Thoroughness::Start);
    if history.as_ref().is_some_and(DiskHistory::has_missed_start) {
        directory.retry_with_reserved_space(|_| report_missed_start(&directory, &mut index, &mut state))?;
    }
    records.segments.finish_recovery();
    directory.quarantine.read_summary();
    let zero_fill = ZeroFill::new(config.get_reserve_share_bytes() / 2);
    let archive_state = read_archive_state(&index.connection)?;
    let unmarked = read_unmarked_aliases(&index.connection)?;
    let space =
        Space { allocator, zero_fill, used_bytes: index.state.footprint_bytes - archive_state.packed_footprint_bytes };
    let interim = read_interim_state(&index.connection)?;
    let volume = Arc::new(Volume::new(config, directory, records, space, index.state.scrub_cursor, interim));
    volume.capacity.set_packed_totals(&archive_state, read_index_bytes(&index.connection)?);
    volume.change_retained(|ranges| retained.into_iter().for_each(|range| ranges.insert_range(range, None)));
    *volume.unreadable.lock() = unreadable;
    let mut partial_extents = BTreeMap::new();
    for (row, envelope) in partials {
        let extent = volume.register_extent(row.location, Some(envelope));
        extent.count_written_bytes(row.get_held_bytes());
        partial_extents.insert(row.location.alias, extent);
    }
    let (undecided, pending_removals) = Default::default();
    let committer = Committer { index, volume, partials: partial_extents, undecided, pending_removals, unmarked };
    committer.write_generation(&[], true);
    history.iter().for_each(DiskHistory::record_start);
    finish_rebuild(&config.directory)?;
    forget_freed_records(&config.directory)?;
    if interim.is_none() {
        remove_rebuild_files(&config.directory)?;
    }
    committer.volume.directory.refill_reserved_space();
    Ok(RecoveredStore { committer, index_file, state, rebuild_cause, missing_count })
}

/// The warning and a station's loss are durable, because the next opening no longer finds that a start was missed.
fn report_missed_start(directory: &Directory, index: &mut Index, state: &mut RestoredState) -> Result<()> {
    tracing::error!(path = ?directory.path, "the previous start used another disk, or another copy of this directory");
    directory.quarantine.write_marker(OTHER_DISK_FILE)?;
    if directory.profile.is_archive && !state.entries.iter().any(|(key, _)| key == RESTORED_KEY) {
        index.commit_change(Durability::Synced, |change| change.set_entry(RESTORED_KEY, Some(&[])))?;
        state.entries.push((RESTORED_KEY.into(), Default::default()));
    }
    Ok(())
}

struct Recovered {
    index: Index,
    allocator: Allocator,
    partials: Vec<(PayloadRow, Envelope)>,
    /// The damaged or unreadable bytes that remain in the segments.
    retained: Vec<DamagedRange>,
    /// The id prefixes of the indexed sole copies whose heads gave a media error.
    unreadable: BTreeMap<Alias, u64>,
    missing_count: usize,
    /// The footprint of the whole records that were freed because the index has another of their alias.
    duplicate_bytes: u64,
    state: RestoredState,
}

/// A record that the index lacks. `chunks` is `None` if it is whole.
struct Adoption {
    head: RecordHead,
    chunks: Option<RoaringBitmap>,
}

struct Recovery<'a> {
    config: &'a StoreConfig,
    profile: StorageProfile,
    directory: &'a Directory,
    records: &'a Records,
    index: Index,
    /// What the index had in custody before its rebuild.
    salvaged_custody: AliasSet,
    /// There may be no room for a log beside the index that is being rebuilt.
    is_disk_full: bool,
}

impl<'a> Recovery<'a> {
    fn new(config: &'a StoreConfig, directory: &'a Directory, records: &'a Records, file: &IndexFile) -> Result<Self> {
        let index = Index::open(config, file, records)?;
        Ok(Self {
            config,
            profile: directory.profile,
            directory,
            records,
            index,
            salvaged_custody: AliasSet::new(),
            is_disk_full: false,
        })
    }

    fn recover_index(mut self, thoroughness: Thoroughness) -> Result<Recovered> {
        let has_evicted = has_freed_records(&self.config.directory)?;
        let is_repair = thoroughness != Thoroughness::Start;
        let min_generation = read_generation(&self.config.directory);
        self.check_index(min_generation.unwrap_or(0), is_repair)?;
        // Without the bound, the index may claim addresses that newer records use. An archive reuses no address.
        let is_exhaustive = is_repair || has_evicted || (min_generation.is_none() && !self.profile.is_archive);
        let missing_rows = find_rows_without_records(&self.index.connection, self.records, is_exhaustive)?;
        let (records, has_sole_copies) = (self.records, self.directory.profile.has_sole_copies);
        self.index.advance_generation_to_clock();
        // This commit also syncs any that a killed process left in the page cache, before space is freed on its word.
        let mut evicted_count = 0;
        let unreadable = self.index.commit_change(Durability::Synced, |change| {
            change.start_epoch()?;
            let mut unreadable = BTreeMap::new();
            for missing @ MissingRow { row, is_unreadable } in &missing_rows {
                let is_in_custody = change.find_in_custody(&AliasSet::from_iter([row.location.alias]))?.is_some();
                if *is_unreadable && has_sole_copies && is_in_custody && row.is_whole() {
                    unreadable.insert(row.location.alias, row.id_prefix);
                } else {
                    remove_missing_row(change, records, missing, is_in_custody, has_sole_copies)?;
                    evicted_count += usize::from(has_evicted && !is_in_custody && !is_unreadable);
                }
            }
            Ok(unreadable)
        })?;
        let mut missing_count = missing_rows.len() - unreadable.len() - evicted_count;
        if missing_count > 0 {
            tracing::error!(payload_count = missing_count, "the segments lack records that the index listed");
        }
        // Releases up to 0.3.0 rebuilt a lost index without a bound to compare the records with.
        if read_record_footprint_bytes(&self.config.directory).is_none()
            && self.directory.quarantine.has_marker(CONTROL_RECORDS_FILE)?
        {
            self.directory.quarantine.write_marker(MISSING_RECORDS_FILE)?;
        }
        let recovery_address = self.index.state.recovery_address;
        let (directory, unexamined) = (self.directory, read_unexamined_state(&self.index.connection)?);
        let (suspect_end, indexed_bytes) =
            (unexamined.as_ref().map_or(0, |it| it.end_address), self.sum_whole_bytes()?);
        let mut recovered = if is_repair {
            self.reclaim_gaps(0, recovery_address)?
        } else {
            self.reclaim_gaps(recovery_address, suspect_end)?
        };
        if let Some(unexamined) = unexamined {
            let adopted_bytes = recovered.state.held_allocated_bytes.saturating_sub(indexed_bytes);
            let missing_bytes = unexamined.missing_bytes.saturating_sub(adopted_bytes);
            report_missing_bytes(directory, missing_bytes, unexamined.is_salvage_complete)?;
            missing_count += usize::from(missing_bytes > 0);
            recovered.index.commit_change(Durability::Synced, |change| change.set_entry(UNEXAMINED_ENTRY_KEY, None))?;
        }
        Ok(Recovered { missing_count, unreadable, ..recovered })
    }

    /// Returns the footprint of the whole payloads.
    fn sum_whole_bytes(&self) -> Result<u64> {
        let partials = select_rows(&self.index.connection, "INDEXED BY partial_payloads WHERE chunks IS NOT NULL", [])?;
        let partial_bytes = partials.iter().map(|row| get_allocated_bytes(row.location.size_bytes)).sum();
        Ok(self.index.state.footprint_bytes.saturating_sub(partial_bytes))
    }

    /// With an `interim` state, it examines no earlier record.
    fn rebuild_index(mut self, salvage: &Salvage, interim: Option<InterimState>) -> Result<Recovered> {
        self.index.advance_generation_to_clock();
        self.index.commit_change(Durability::Synced, |change| {
            change.start_epoch()?;
            if let Some(interim) = interim {
                change.state.recovery_address = interim.end_address;
                change.set_entry(INTERIM_ENTRY_KEY, Some(&interim.encode_to_vec()))?;
            }
            salvage.restore_tables(change, &self.config.fleet)
        })?;
        self.empty_log_if_full()?;
        self.salvaged_custody = salvage.get_custody();
        let (directory, expected_bytes) = (self.directory, read_record_footprint_bytes(&self.config.directory));
        // The opening goes on to overwrite the bound, which is the only other evidence.
        if !salvage.is_complete && (expected_bytes.is_none() || salvage.missing_count > 0) {
            directory.quarantine.write_marker(MISSING_RECORDS_FILE)?;
        }
        if let Some(InterimState { end_address, .. }) = interim {
            // The builder lists records that the last process may not have synced.
            self.records.segments.sync_range(0..end_address)?;
            return self.reclaim_gaps(end_address, 0);
        }
        let recovered = self.reclaim_gaps(0, u64::MAX)?;
        // A station's interim index counts the second record of an alias in `expected_bytes` too.
        let duplicate_bytes = if directory.profile.is_archive { recovered.duplicate_bytes } else { 0 };
        let found_bytes = recovered.state.held_allocated_bytes + duplicate_bytes;
        let missing_bytes = expected_bytes.unwrap_or(0).saturating_sub(found_bytes);
        report_missing_bytes(directory, missing_bytes, salvage.is_complete)?;
        Ok(Recovered { missing_count: salvage.missing_count.max((missing_bytes > 0).into()) as usize, ..recovered })
    }

    fn empty_log_if_full(&self) -> Result<()> {
        if self.is_disk_full {
            self.index.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        Ok(())
    }

    fn check_index(&self, min_generation: i64, is_repair: bool) -> Result<()> {
        let generation = self.index.state.generation;
        if generation < min_generation {
            return Err(StoreError::IndexDamaged(format!("generation {generation} is below {min_generation}")));
        }
        if generation == 0 && self.records.segments.find_end_address()? > 0 {
            return Err(StoreError::from_index_damage("it is empty"));
        }
        if let Some(interim) = read_interim_state(&self.index.connection)?
            && (is_repair || !self.config.rebuild_limits.allows_background() || interim.merge_count >= MAX_MERGE_COUNT)
        {
            return Err(StoreError::from_index_damage(UNFINISHED_CAUSE));
        }
        if is_repair {
            check_consistency(&self.index.connection)
        } else if self.config.directory.join(INDEX_FILE).metadata()?.len() <= MAX_CHECKED_INDEX_BYTES
            || is_index_marked_unreadable(&self.config.directory)?
        {
            check_structure(&self.index.connection)
        } else {
            Ok(())
        }
    }

    /// Performs steps 2 to 5 on the gaps from `start_address` on. Those that start below `suspect_end` are suspect.
    fn reclaim_gaps(mut self, start_address: u64, suspect_end: u64) -> Result<Recovered> {
        let records = self.records;
        let mut gaps = find_gaps(&self.index.connection, records, start_address)?;
        let (mut unreadable_addresses, mut duplicate_bytes) = (Vec::new(), 0);
        for _ in 0..ADOPTION_PASS_COUNT {
            let indexed_bytes = self.sum_whole_bytes()?;
            let found_bytes = self.adopt_whole_records(&gaps, &mut unreadable_addresses)?;
            duplicate_bytes = (indexed_bytes + found_bytes).saturating_sub(self.sum_whole_bytes()?);
            if found_bytes > 0 {
                gaps = find_gaps(&self.index.connection, records, start_address)?;
            }
        }
        let (mut retained, replaced) = self.list_absent_records()?;
        retained.extend(replaced.iter().cloned());
        let findings = self.examine_gaps(&gaps, &merge_addresses(&retained), suspect_end, unreadable_addresses)?;
        if !findings.is_empty() {
            retained.extend(self.apply_findings(findings)?);
            gaps = find_gaps(&self.index.connection, records, start_address)?;
        }
        let mut allocator = self.free_gaps(&gaps, &merge_addresses(&retained))?;
        self.replace_damaged_ranges(&retained)?;
        self.adopt_quarantined_records(&mut allocator)?;
        let mut partials = Vec::new();
        for row in select_rows(&self.index.connection, "INDEXED BY partial_payloads WHERE chunks IS NOT NULL", [])? {
            let envelope = row.read_envelope(records)?;
            partials.push((row, envelope));
        }
        let state = self.read_state(&partials)?;
        retained.retain(|range| !replaced.contains(range));
        // A record that is wholly in a missing file takes no space.
        retained.retain(|range| !matches!(records.segments.find_data(range.addresses.clone()), Ok(None)));
        let (index, unreadable) = (self.index, BTreeMap::new());
        Ok(Recovered { index, allocator, partials, retained, unreadable, missing_count: 0, duplicate_bytes, state })
    }

    /// Returns the damaged ranges that reach into a missing or truncated file, and apart from them those whose payloads
    /// are held again. Such a file may still be restored, so one of the latter remains for each, to reserve its segment.
    fn list_absent_records(&self) -> Result<(Vec<DamagedRange>, Vec<DamagedRange>)> {
        let (connection, mut absent, mut replaced) = (&self.index.connection, Vec::new(), Vec::new());
        let mut reserved_end = 0;
        for range in read_damaged_ranges(connection)? {
            if !self.records.is_range_absent(&range.addresses)? {
                continue;
            }
            let row = range.alias.map(|alias| find_row(connection, alias)).transpose()?.flatten();
            if row.is_none_or(|row| !row.is_whole()) {
                absent.push(range);
            } else if let Some(segment) = self.records.list_short_segments(&range.addresses)?.pop()
                && segment.end > reserved_end
            {
                reserved_end = segment.end;
                replaced.push(range);
            }
        }
        Ok((absent, replaced))
    }

    /// Frees `gaps`, apart from `retained_addresses`. The allocator leaves out each segment whose file lacks retained
    /// bytes, so that restoring that file overwrites no newer record.
    fn free_gaps(&self, gaps: &Gaps, retained_addresses: &[Range<u64>]) -> Result<Allocator> {
        let (segments, mut short_segments) = (&self.records.segments, Vec::new());
        for addresses in retained_addresses {
            short_segments.extend(self.records.list_short_segments(addresses)?);
        }
        let short_segments = merge_ranges(short_segments);
        let end_address = gaps.end_address.max(self.index.state.recovery_address);
        let end_address = end_address.max(short_segments.last().map_or(0, |addresses| addresses.end));
        let mut allocator = Allocator::new(self.profile.is_archive, end_address);
        for range in gaps.ranges.iter().flat_map(|gap| subtract_ranges(gap, retained_addresses)) {
            if segments.find_data(range.clone())?.is_some() {
                segments.punch_hole(range.clone())?;
            }
            subtract_ranges(&range, &short_segments).into_iter().for_each(|range| allocator.free_range(range));
        }
        Ok(allocator)
    }

    /// Returns the footprint of the whole records in `gaps`. Adds where a media error may have hidden one to `unreadable`.
    fn adopt_whole_records(&mut self, gaps: &Gaps, unreadable: &mut Vec<Range<u64>>) -> Result<u64> {
        let (records, mut batch) = (self.records.bypass_cache(u64::MAX), Vec::new());
        let (mut found_count, mut found_bytes) = (0, 0);
        for mut gap in gaps.ranges.iter().cloned() {
            while let Some(head) = records.find_whole_record(gap.clone(), unreadable)? {
                gap.start = self.records.get_range(&head.location).end;
                found_count += 1;
                found_bytes += get_allocated_bytes(head.location.size_bytes);
                batch.push(Adoption { head, chunks: None });
                if batch.len() == if self.is_disk_full { FULL_DISK_BATCH_COUNT } else { ADOPTION_BATCH_COUNT } {
                    self.adopt_records(std::mem::take(&mut batch))?;
                    self.empty_log_if_full()?;
                }
            }
        }
        if found_count > 0 {
            self.adopt_records(batch)?;
            tracing::info!(found_count, "found whole records that the index lacked");
        }
        Ok(found_bytes)
    }

    /// Returns the locations of the partial payloads that whole records have replaced. They have tombstones.
    fn adopt_records(&mut self, mut adoptions: Vec<Adoption>) -> Result<Vec<Location>> {
        let (segments, fleet) = (&self.records.segments, &self.config.fleet);
        for Adoption { head, .. } in &mut adoptions {
            if head.class == StorageClass::Cache && self.salvaged_custody.contains(head.location.alias) {
                self.records.mark_custody(&head.location)?;
                head.class = StorageClass::Custody;
            }
            segments.mark_dirty(self.records.get_range(&head.location))?;
        }
        segments.sync_changes()?;
        self.index.commit_change(Durability::Synced, |change| {
            let (mut replaced, has_unread_rows) = (Vec::new(), read_unexamined_state(change.connection)?.is_some());
            for Adoption { head, chunks } in adoptions {
                if !change.is_record_deleted(head.location.address)? {
                    if has_unread_rows && chunks.is_none() {
                        remove_unverified_copy(change, self.records, &head)?;
                    }
                    // The salvage's range of this record would only take space in the index.
                    delete_damaged_range(change.connection, &self.records.get_range(&head.location))?;
                    replaced.extend(index_record(change, &head, chunks, fleet)?.map(|row| row.location));
                }
            }
            Ok(replaced)
        })
    }

    fn examine_gaps(
        &self,
        gaps: &Gaps,
        absent_addresses: &[Range<u64>],
        suspect_end: u64,
        unreadable_addresses: Vec<Range<u64>>,
    ) -> Result<Vec<Finding>> {
        let (connection, has_sole_copies) = (&self.index.connection, self.profile.has_sole_copies);
        let records = self.records.bypass_cache(u64::MAX);
        let triage = Triage::new(connection, &records, has_sole_copies, suspect_end, unreadable_addresses)?;
        let mut findings = Vec::new();
        for gap in gaps.ranges.iter().flat_map(|gap| subtract_ranges(gap, absent_addresses)) {
            let max_end_address = if gap.end == gaps.end_address { u64::MAX } else { gap.end };
            triage.examine_gap(&gap, max_end_address, &mut findings)?;
        }
        Ok(findings)
    }

    /// Returns the ranges that could not be read, or copied to the quarantine.
    fn apply_findings(&mut self, findings: Vec<Finding>) -> Result<Vec<DamagedRange>> {
        let (mut partials, mut damaged, mut unread, mut losses) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for finding in findings {
            match finding {
                Finding::Partial { head, chunks } => partials.push(Adoption { head: *head, chunks: Some(chunks) }),
                Finding::Damaged { range, loss } => {
                    damaged.push(range);
                    losses.extend(loss);
                }
                Finding::Unread { range, loss } => {
                    tracing::error!(?range, "cannot read these bytes; they stay in the segments");
                    unread.push(range);
                    losses.extend(loss);
                }
            }
        }
        self.adopt_records(partials)?;
        self.index.commit_change(Durability::Synced, |change| {
            losses.iter().try_for_each(|loss| insert_loss(change.connection, loss))?;
            damaged.iter().chain(&unread).try_for_each(|range| insert_damaged_range(change.connection, range))
        })?;
        damaged.retain(|range| {
            let result = self.directory.quarantine.copy_range(&self.records.reader, range);
            match &result {
                Ok(()) => tracing::error!(?range, "moved damaged bytes to the quarantine"),
                Err(error) => tracing::error!(?range, %error, "cannot copy damaged bytes; they stay in the segments"),
            }
            result.is_err()
        });
        Ok([damaged, unread].concat())
    }

    /// Forgets the damaged ranges that have been freed, once their holes are durable.
    fn replace_damaged_ranges(&mut self, retained: &[DamagedRange]) -> Result<()> {
        if !self.index.connection.prepare("SELECT 1 FROM damaged_ranges")?.exists([])? {
            return Ok(());
        }
        self.records.segments.sync_changes()?;
        self.index.commit_change(Durability::Synced, |change| {
            clear_damaged_ranges(change.connection)?;
            retained.iter().try_for_each(|range| insert_damaged_range(change.connection, range))
        })
    }

    fn read_state(&self, partials: &[(PayloadRow, Envelope)]) -> Result<RestoredState> {
        let connection = &self.index.connection;
        let read_aliases = if self.profile.is_archive { read_live_alias_set } else { read_alias_set };
        let mut state = RestoredState {
            held: read_aliases(connection, "stored")?,
            custody: read_aliases(connection, "custody")?,
            retired_item_count: read_retired_item_count(connection)?,
            changed_retired_streams: read_changed_streams(connection)?,
            held_allocated_bytes: self.index.state.footprint_bytes,
            entries: read_entries(connection)?,
            lost: read_losses(connection)?,
            headers: read_restored_headers(connection)?,
            is_rebuilding: read_interim_state(connection)?.is_some(),
            ..RestoredState::default()
        };
        for (row, envelope) in partials {
            let item = Arc::new(envelope.to_item(&self.config.fleet));
            state.held.remove(item.alias);
            state.held_allocated_bytes =
                state.held_allocated_bytes.saturating_sub(get_allocated_bytes(item.size_bytes));
            state.partials.push(PartialPayload { item, chunks: row.chunks.clone().unwrap_or_default() });
        }
        if !self.profile.is_archive {
            state.items = self.read_items()?;
            let footprint_bytes: u64 = state.items.iter().map(|item| get_allocated_bytes(item.size_bytes)).sum();
            let aliases = state.items.iter().map(|item| item.alias);
            if footprint_bytes != state.held_allocated_bytes || !aliases.eq(state.held.iter()) {
                return Err(StoreError::from_index_damage("its tables disagree on the held payloads"));
            }
        }
        Ok(state)
    }

    /// Returns all items, sorted by alias.
    fn read_items(&self) -> Result<Vec<Arc<Item>>> {
        let mut statement = self.index.connection.prepare("SELECT item, captured_at FROM tiles")?;
        let mut decoder = ItemDecoder::new(&self.config.fleet.model);
        let decode = |row: &rusqlite::Row| decoder.decode_item(row).map(|item| (item.alias, Arc::new(item)));
        Ok(statement.query_and_then([], decode)?.collect::<Result<BTreeMap<_, _>>>()?.into_values().collect())
    }
}

/// Zeros look like free space, and without a complete salvage no row is left to tell which records they have replaced.
fn report_missing_bytes(directory: &Directory, missing_bytes: u64, is_salvage_complete: bool) -> Result<()> {
    if missing_bytes > 0 {
        tracing::error!(missing_bytes, "the segments lack records that the index listed");
        if !is_salvage_complete {
            directory.quarantine.write_marker(MISSING_RECORDS_FILE)?;
        }
    }
    Ok(())
}

/// Makes way for the verified record of `head`, if the builder has listed another copy that it has not read.
fn remove_unverified_copy(change: &mut IndexChange, records: &Records, head: &RecordHead) -> Result<()> {
    if let Some(row) = find_row(change.connection, head.location.alias)?
        && row.is_whole()
        && row.id_prefix == head.envelope.id().to_prefix()
        && (row.is_packed() || row.verify_on_disk(records).is_err())
    {
        change.delete_payload(&row)?;
        change.insert_tombstone(&row.location)?;
    }
    Ok(())
}

fn merge_addresses(ranges: &[DamagedRange]) -> Vec<Range<u64>> {
    merge_ranges(ranges.iter().map(|range| range.addresses.clone()).collect())
}

/// Removes the row, and leaves its addresses to steps 2 to 4: a newer record may be there, so it gets no tombstone.
fn remove_missing_row(
    change: &mut IndexChange,
    records: &Records,
    MissingRow { row, is_unreadable }: &MissingRow,
    is_in_custody: bool,
    has_sole_copies: bool,
) -> Result<()> {
    let alias = row.location.alias;
    change.delete_payload(row)?;
    if is_in_custody && has_sole_copies {
        insert_loss(change.connection, &LostPayload { alias, id_prefix: Some(row.id_prefix) })?;
    }
    let mut addresses = records.get_range(&row.location);
    if !row.is_whole() {
        // The last file may end in the chunks that were never written, and is not truncated for that.
        let written_end = records.segments.find_end_address()?.max(row.get_held_end());
        addresses.end = addresses.end.min(written_end.next_multiple_of(records.alignment_bytes));
    }
    if is_in_custody || *is_unreadable {
        insert_damaged_range(change.connection, &DamagedRange { addresses, alias: Some(alias) })?;
    } else if addresses.start < change.state.recovery_address {
        // Only a tombstone makes a start free an address this low.
        change.insert_tombstone(&row.location)?;
    }
    Ok(())
}

//! Building the new index from the segments and the packs, while the store runs on its interim index.

use std::fs;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::storage::{StorageClass, Transaction, get_allocated_bytes};
use prost::Message as _;

use super::damaged_index::{DamagedIndex, ListedEntries};
use super::loader::{Loader, PreparedRow};
use super::segment_scan::{list_slices, visit_slice};
use super::state::{AddressRange, INTERIM_ENTRY_KEY, InterimState, UNEXAMINED_ENTRY_KEY, UnexaminedState};
use super::{BUILD_DIRECTORY, Rebuild, remove_directory};
use crate::directory::sync_directory;
use crate::error::Result;
use crate::index::row::find_row;
use crate::packs::{
    PackEntry, StoredPack, add_packed_totals, get_pack_addresses, insert_further_copy, insert_pack, mark_unverified,
};
use crate::parallel::map_in_parallel;
use crate::store::Store;

/// More threads than this wait for the one that inserts their rows.
const MAX_THREAD_COUNT: usize = 12;

/// A pack whose spatial rows have been computed.
pub struct PackRows {
    stored: StoredPack,
    rows: Vec<PreparedRow>,
    verified_at: Option<Timestamp>,
}

/// Prepares packs for an [`IndexBuilder`], on any thread.
#[derive(Clone)]
pub struct PackPreparer<'a> {
    store: &'a Store,
    damaged_index: Option<Arc<DamagedIndex>>,
    /// That of the archive to which the store is bound.
    claim_id: Option<String>,
}

impl PackPreparer<'_> {
    pub fn prepare_rows(&self, stored: StoredPack, entries: Vec<PackEntry>) -> PackRows {
        let fleet = self.store.volume().get_fleet();
        let prepare_row = |entry: PackEntry| {
            PreparedRow::new(entry.envelope, entry.record_offset.into(), StorageClass::Custody, &fleet)
        };
        PackRows { stored, rows: entries.into_iter().map(prepare_row).collect(), verified_at: None }
    }

    /// Returns the pack's rows if the damaged index has them all, and `is_listed` accepts its description of the pack.
    pub fn reuse_rows(&self, hash: &blake3::Hash, is_listed: impl FnOnce(&StoredPack) -> bool) -> Option<PackRows> {
        let listed =
            self.damaged_index.as_ref()?.find_pack(hash, self.claim_id.as_deref(), &self.store.volume().records)?;
        let ListedEntries { stored, entries, verified_at } = listed;
        is_listed(&stored).then(|| PackRows { verified_at, ..self.prepare_rows(stored, entries) })
    }
}

/// After an error, it is of no further use.
pub struct IndexBuilder<'a> {
    store: &'a Store,
    rebuild: &'a Rebuild,
    loader: Loader,
    unexamined: UnexaminedState,
    damaged_index: Option<Arc<DamagedIndex>>,
    /// That of the archive whose packs it has.
    claim_id: Option<String>,
    /// The payloads whose only copy is in a pack that has not been verified.
    unverified: AliasSet,
}

impl Store {
    /// Builds the index to which the next opening changes, if the store has an interim one. It verifies the local records,
    /// and then calls `add_packs`, which returns whether it has added every pack of the archive that the store is bound to.
    /// Only one call may run at a time.
    pub fn rebuild_index(&self, add_packs: impl FnOnce(&mut IndexBuilder) -> Result<bool>) -> Result<()> {
        let Some(rebuild) = &self.volume().rebuild else { return Ok(()) };
        let result = self.create_builder(rebuild).and_then(|mut builder| {
            builder.add_segments()?;
            let has_all_packs = add_packs(&mut builder)?;
            builder.finish_index(has_all_packs)
        });
        if let Err(error) = &result {
            rebuild.progress.lock().error = Some(error.to_string());
            // The disk may be full. An opening checks the directory before it uses it.
            let _ = remove_directory(&self.volume().directory.path, BUILD_DIRECTORY);
        }
        result
    }

    fn create_builder<'a>(&'a self, rebuild: &'a Rebuild) -> Result<IndexBuilder<'a>> {
        let volume = self.volume();
        // The last commit of an earlier builder may have taken effect although it has failed.
        self.write_interim_state(rebuild.state)?;
        remove_directory(&volume.directory.path, BUILD_DIRECTORY)?;
        let directory = volume.directory.path.join(BUILD_DIRECTORY);
        fs::create_dir(&directory)?;
        let InterimState { end_address, is_salvage_complete, .. } = rebuild.state;
        Ok(IndexBuilder {
            store: self,
            rebuild,
            loader: Loader::create(&rebuild.config, &directory, &volume.records)?,
            unexamined: UnexaminedState { gaps: Vec::new(), end_address, missing_bytes: 0, is_salvage_complete },
            damaged_index: DamagedIndex::open(&volume.directory.path).map(Arc::new),
            claim_id: None,
            unverified: AliasSet::new(),
        })
    }

    pub(super) fn write_interim_state(&self, state: InterimState) -> Result<()> {
        self.write_entry(INTERIM_ENTRY_KEY, state.encode_to_vec())
    }

    /// Returns once the entry is durable.
    pub(crate) fn write_entry(&self, key: &'static [u8], value: Vec<u8>) -> Result<()> {
        let (entries, (sender, receiver)) = (vec![(key.into(), Some(value.into()))], mpsc::channel());
        self.commit_transaction(Transaction { entries, ..Default::default() }, move |result| drop(sender.send(result)));
        receiver.recv().map_err(io::Error::other)?
    }
}

impl<'a> IndexBuilder<'a> {
    /// Call it once, when the store is bound to the archive whose packs follow.
    pub fn begin_packs(&mut self) -> Result<PackPreparer<'a>> {
        self.claim_id = self.store.read_archive_state()?.binding.and_then(|binding| binding.claim_id);
        Ok(PackPreparer {
            store: self.store,
            damaged_index: self.damaged_index.clone(),
            claim_id: self.claim_id.clone(),
        })
    }

    fn add_segments(&mut self) -> Result<()> {
        let (records, fleet) = (&self.store.volume().records, self.store.volume().get_fleet());
        let (rebuild, end_address) = (self.rebuild, self.unexamined.end_address);
        let damaged_index = self.damaged_index.clone();
        let prepare_slice = |slice: &Range<u64>| {
            let listed_rows = damaged_index.as_ref().map(|index| index.list_local_rows(slice)).unwrap_or_default();
            let mut rows = Vec::new();
            visit_slice(records, slice.clone(), end_address, &listed_rows, |head| {
                rows.push(PreparedRow::new(head.envelope, head.location.address, head.class, &fleet))
            })
            .map(|()| rows)
        };
        let (mut claimed_end, mut found_bytes) = (0, 0);
        let add_rows = |rows: Result<Vec<PreparedRow>>| {
            for row in rows? {
                let addresses = records.get_range(&row.location);
                if addresses.start < claimed_end {
                    continue;
                }
                // An earlier interim index may have counted a second record of the alias.
                found_bytes += get_allocated_bytes(row.location.size_bytes);
                if self.loader.add_row(&row, addresses.start)? {
                    self.add_gap(claimed_end..addresses.start)?;
                    claimed_end = addresses.end;
                }
            }
            self.report_progress()
        };
        let slices = list_slices(records, end_address, rebuild.config.rebuild_limits.slice_bytes)?;
        let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
        map_in_parallel(&slices, thread_count, prepare_slice, add_rows)?;
        self.unexamined.missing_bytes = rebuild.state.footprint_bytes.saturating_sub(found_bytes);
        self.add_gap(claimed_end..end_address)
    }

    fn add_gap(&mut self, addresses: Range<u64>) -> Result<()> {
        if !addresses.is_empty() && self.store.volume().records.segments.find_data(addresses.clone())?.is_some() {
            self.unexamined.gaps.push(AddressRange { start: addresses.start, end: addresses.end });
        }
        Ok(())
    }

    fn report_progress(&self) -> Result<()> {
        self.rebuild.progress.lock().found_count = self.loader.index.state.generation.cast_unsigned();
        self.rebuild.check_cancellation()
    }

    /// As [`Store::adopt_packs`], for one pack.
    pub fn add_pack(&mut self, pack: PackRows) -> Result<()> {
        let Some(number) = insert_pack(&self.loader.index.connection, &pack.stored)? else { return Ok(()) };
        let (mut packed_count, mut footprint_bytes) = (0, 0);
        for row in pack.rows {
            let (alias, address) = (row.location.alias, get_pack_addresses(number).start + row.location.address);
            if self.loader.add_row(&row, address)? {
                self.unverified.extend(pack.verified_at.is_none().then_some(alias));
                packed_count += 1;
                footprint_bytes += get_allocated_bytes(row.location.size_bytes);
            } else if let Some(first_row) = find_row(&self.loader.index.connection, alias)? {
                insert_further_copy(&self.loader.index.connection, &first_row, &row.envelope, address)?;
            }
        }
        if let Some(verified_at) = pack.verified_at {
            let sql = "UPDATE packs SET verified_at = ?, due_at = NULL WHERE number = ?";
            self.loader.index.connection.prepare_cached(sql)?.execute((verified_at, number))?;
        }
        add_packed_totals(&self.loader.index.connection, packed_count, footprint_bytes.cast_signed())?;
        self.report_progress()
    }

    fn finish_index(self, has_all_packs: bool) -> Result<()> {
        let (connection, directory) = (&self.loader.index.connection, &self.store.volume().directory.path);
        mark_unverified(connection, &self.unverified)?;
        connection
            .execute("UPDATE archive_state SET claim_id = ?, is_synchronized = ?", (&self.claim_id, has_all_packs))?;
        let entry = (UNEXAMINED_ENTRY_KEY, self.unexamined.encode_to_vec());
        connection.execute("INSERT INTO entries VALUES (?, ?)", entry)?;
        self.loader.finish_tables(|| self.rebuild.check_cancellation())?;
        sync_directory(&directory.join(BUILD_DIRECTORY))?;
        sync_directory(directory)?;
        self.store.write_interim_state(InterimState { is_built: true, ..self.rebuild.state })
    }
}

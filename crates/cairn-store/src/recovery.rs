//! Opening a store. Whole records in the space that the index does not claim are adopted, and the rest of that space is
//! freed. Rebuilding a damaged index is the same procedure, starting from an empty one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use cairn_model::alias::AliasSet;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Role;
use cairn_model::item::Item;
use cairn_model::storage::{PartialPayload, RestoredState, StorageClass, get_footprint_bytes};

use crate::committer::Committer;
use crate::config::StoreConfig;
use crate::directory::{Directory, sync_directory};
use crate::error::{Result, StoreError};
use crate::index::headers::read_restored_headers;
use crate::index::item_row::ItemDecoder;
use crate::index::read::{open_read_only, read_alias_set, read_entries};
use crate::index::row::{PayloadRow, find_row, select_rows, visit_rows};
use crate::index::streams::{read_changed_streams, read_live_alias_set, read_retired_item_count};
use crate::index::write::{Durability, Index};
use crate::index::{INDEX_FILE, LOG_FILE, SHARED_MEMORY_FILE};
use crate::record::{RecordHead, Records};
use crate::segments::Segments;
use crate::space::Allocator;
use crate::volume::{Space, Volume};
use crate::zero_fill::ZeroFill;

/// A larger index would take too long to check at a start. Its damage is found when a read meets it.
const MAX_CHECKED_INDEX_BYTES: u64 = 32 << 20;
const ADOPTION_BATCH_COUNT: usize = 1024;

pub fn recover_store(config: &StoreConfig) -> Result<(Committer, RestoredState)> {
    let directory = Directory::open(config)?;
    let segments = Segments::new(&config.directory, Some(config.fault_injector.clone()));
    let records = Records::new(segments, &directory.identity);
    records.segments.sync_names()?;
    let recover_index = |min_generation, entries: &[_]| {
        directory.retry_without_ballast(|| {
            let role = directory.identity.role;
            let recovery = Recovery { config, role, records: &records, index: Index::open(config, &records)? };
            recovery.run_steps(min_generation, entries)
        })
    };
    let Recovered { index, allocator, partials, state } = match recover_index(directory.read_generation(), &[]) {
        Err(StoreError::IndexDamaged(cause)) => {
            tracing::warn!(%cause, "rebuilding the damaged index from the records");
            recover_index(0, &discard_index(config)?)?
        }
        result => result?,
    };
    directory.write_generation(index.state.generation);
    if let Err(error) = directory.restore_ballast() {
        tracing::warn!(%error, "cannot allocate the ballast; payloads are refused until that succeeds");
    }
    let zero_fill = ZeroFill::new(config.get_reserve_share_bytes() / 2);
    let space = Space { allocator, zero_fill, used_bytes: index.state.footprint_bytes };
    let volume = Arc::new(Volume::new(config, directory, records, space, index.state.scrub_cursor));
    let register = |(row, envelope): (PayloadRow, _)| volume.register_extent(row.location, Some(envelope));
    let partials = partials.into_iter().map(register).map(|extent| (extent.location.alias, extent)).collect();
    Ok((Committer { index, volume, partials, undecided: Vec::new() }, state))
}

/// Deletes the index, and returns its entries if all of them can still be read.
fn discard_index(config: &StoreConfig) -> Result<Vec<(Bytes, Bytes)>> {
    let entries = open_read_only(&config.directory).and_then(|connection| read_entries(&connection));
    for name in [INDEX_FILE, LOG_FILE, SHARED_MEMORY_FILE] {
        match fs::remove_file(config.directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    sync_directory(&config.directory)?;
    Ok(entries.inspect_err(|error| tracing::warn!(%error, "the control records are lost")).unwrap_or_default())
}

struct Recovered {
    index: Index,
    allocator: Allocator,
    partials: Vec<(PayloadRow, Envelope)>,
    state: RestoredState,
}

struct Recovery<'a> {
    config: &'a StoreConfig,
    role: Role,
    records: &'a Records,
    index: Index,
}

impl Recovery<'_> {
    /// `entries` are added to the index.
    fn run_steps(mut self, min_generation: i64, entries: &[(Bytes, Bytes)]) -> Result<Recovered> {
        self.check_index(min_generation)?;
        self.index.advance_generation_to_clock();
        // This commit also syncs any that a killed process left in the page cache, before space is freed on its word.
        let partials = self.index.commit_change(Durability::Synced, |change| {
            change.start_epoch()?;
            entries.iter().try_for_each(|(key, value)| change.set_entry(key, Some(value)))?;
            let mut partials = Vec::new();
            for row in select_rows(change.connection, "INDEXED BY partial_payloads WHERE chunks IS NOT NULL", [])? {
                match self.records.read_head(&row.location) {
                    Err(StoreError::Corrupt(_)) => change.delete_payload(&row)?,
                    head => partials.push((row, head?.envelope)),
                }
            }
            Ok(partials)
        })?;
        let allocator = self.reclaim_gaps()?;
        let state = self.read_state(&partials)?;
        Ok(Recovered { index: self.index, allocator, partials, state })
    }

    fn check_index(&self, min_generation: i64) -> Result<()> {
        let generation = self.index.state.generation;
        if generation < min_generation {
            return Err(StoreError::IndexDamaged(format!("generation {generation} is below {min_generation}")));
        }
        if self.config.directory.join(INDEX_FILE).metadata()?.len() > MAX_CHECKED_INDEX_BYTES {
            return Ok(());
        }
        let verdict: String = self.index.connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        if verdict == "ok" { Ok(()) } else { Err(StoreError::IndexDamaged(verdict)) }
    }

    /// Returns the unclaimed ranges that may hold data, and the end of the address space in use.
    fn find_gaps(&self) -> Result<(Vec<Range<u64>>, u64)> {
        let mut claimed_end = self.index.state.recovery_address;
        let mut tombstones = self
            .index
            .connection
            .prepare("SELECT * FROM tombstones WHERE address < ? AND address NOT IN (SELECT address FROM payloads)")?;
        let decode = |row: &rusqlite::Row| row.try_into().map(|(start, end): (i64, i64)| start as u64..end as u64);
        let mut gaps = tombstones.query_map([claimed_end as i64], decode)?.collect::<Result<Vec<_>, _>>()?;
        visit_rows(&self.index.connection, "WHERE address >= ? ORDER BY address", [claimed_end as i64], |row| {
            let range = self.records.get_range(&row.location);
            gaps.extend(Some(claimed_end..range.start).filter(|gap| !gap.is_empty()));
            claimed_end = range.end;
        })?;
        let file_end = self.records.segments.find_end_address()?.next_multiple_of(self.records.alignment_bytes);
        gaps.extend(Some(claimed_end..file_end).filter(|gap| !gap.is_empty()));
        Ok((gaps, claimed_end.max(file_end)))
    }

    fn reclaim_gaps(&mut self) -> Result<Allocator> {
        let (mut gaps, mut end_address) = self.find_gaps()?;
        let (mut heads, mut found_count) = (Vec::new(), 0);
        for mut gap in gaps.iter().cloned() {
            while let Some(head) = self.records.find_whole_record(gap.clone())? {
                gap.start = self.records.get_range(&head.location).end;
                heads.push(head);
                found_count += 1;
                if heads.len() == ADOPTION_BATCH_COUNT {
                    self.adopt_records(std::mem::take(&mut heads))?;
                }
            }
        }
        if found_count > 0 {
            self.adopt_records(heads)?;
            tracing::info!(found_count, "found whole records that the index lacked");
            (gaps, end_address) = self.find_gaps()?;
        }
        let mut allocator = Allocator::new(self.role == Role::Station, end_address);
        for gap in gaps {
            if self.records.segments.find_data(gap.clone())?.is_some() {
                self.records.segments.punch_hole(gap.clone())?;
            }
            allocator.free_range(gap);
        }
        Ok(allocator)
    }

    fn adopt_records(&mut self, heads: Vec<RecordHead>) -> Result<()> {
        let (segments, fleet) = (&self.records.segments, &self.config.fleet);
        heads.iter().try_for_each(|head| segments.mark_dirty(self.records.get_range(&head.location)))?;
        segments.sync_changes()?;
        self.index.commit_change(Durability::Synced, |change| {
            let mut tombstone = change.connection.prepare_cached("SELECT 1 FROM tombstones WHERE address = ?")?;
            for RecordHead { location, class, envelope, .. } in heads {
                if tombstone.exists([location.address as i64])? {
                    continue;
                }
                if find_row(change.connection, location.alias)?.is_none() {
                    change.insert_row(&envelope, &envelope.to_item(fleet), location.address, None, &fleet.model)?;
                }
                if class == StorageClass::Custody {
                    change.set_class(&AliasSet::from_iter([location.alias]), class)?;
                }
            }
            Ok(())
        })
    }

    fn read_state(&self, partials: &[(PayloadRow, Envelope)]) -> Result<RestoredState> {
        let connection = &self.index.connection;
        let read_aliases = if self.role == Role::Station { read_live_alias_set } else { read_alias_set };
        let mut state = RestoredState {
            held: read_aliases(connection, "stored")?,
            custody: read_aliases(connection, "custody")?,
            retired_item_count: read_retired_item_count(connection)?,
            changed_retired_streams: read_changed_streams(connection)?,
            held_footprint_bytes: self.index.state.footprint_bytes,
            entries: read_entries(connection)?,
            headers: read_restored_headers(connection, &self.config.fleet.model)?,
            ..RestoredState::default()
        };
        for (row, envelope) in partials {
            let item = Arc::new(envelope.to_item(&self.config.fleet));
            state.held.remove(item.alias);
            state.held_footprint_bytes =
                state.held_footprint_bytes.saturating_sub(get_footprint_bytes(item.size_bytes));
            state.partials.push(PartialPayload { item, chunks: row.chunks.clone().unwrap_or_default() });
        }
        if self.role != Role::Station {
            state.items = self.read_items()?;
            let footprint_bytes: u64 = state.items.iter().map(|item| get_footprint_bytes(item.size_bytes)).sum();
            let aliases = state.items.iter().map(|item| item.alias);
            if footprint_bytes != state.held_footprint_bytes || !aliases.eq(state.held.iter()) {
                return Err(StoreError::from_index_damage("its tables disagree on the held payloads"));
            }
        }
        Ok(state)
    }

    /// Returns all items, sorted by alias.
    fn read_items(&self) -> Result<Vec<Arc<Item>>> {
        let mut statement = self.index.connection.prepare("SELECT item FROM tiles")?;
        let mut decoder = ItemDecoder::new(&self.config.fleet.model);
        let decode = |row: &rusqlite::Row| decoder.decode_item(row).map(|item| (item.alias, Arc::new(item)));
        Ok(statement.query_and_then([], decode)?.collect::<Result<BTreeMap<_, _>>>()?.into_values().collect())
    }
}

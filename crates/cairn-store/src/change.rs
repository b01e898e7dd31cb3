//! The changes that the store's thread commits, and what each does to the index.

use std::io;
use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::envelope::Envelope;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_model::storage::{LostPayload, StorageClass, Transaction};

use crate::error::{Result, StoreError};
use crate::index::damage::{DamagedRange, delete_loss, insert_damaged_range, insert_loss};
use crate::index::headers::{HeaderChange, apply_header_change};
use crate::index::row::{PayloadRow, find_row, find_whole_rows, is_current_row};
use crate::index::streams::{retire_stream, revive_stream};
use crate::index::write::IndexChange;
use crate::record::{Location, RecordHead};
use crate::volume::{Extent, Volume};

/// A range whose bytes and head are written, but not synced.
pub struct FinishedWrite {
    /// `None` if the whole payload was already held, and the bytes were discarded.
    pub extent: Option<Arc<Extent>>,
    pub envelope: Envelope,
    pub item: Arc<Item>,
    pub range: ByteRange,
    pub class: StorageClass,
    /// [`crate::segments::Segments::count_failed_syncs`] before the first byte.
    pub failed_sync_count: u64,
}

pub type PackChange = Box<dyn Fn(&mut Group) -> Result<()> + Send>;
pub type RunChange = Box<dyn Fn(&rusqlite::Connection) -> Result<()> + Send>;

pub enum Change {
    Write(Box<FinishedWrite>),
    Transaction(Transaction),
    Headers(HeaderChange),
    /// Removes the row, unless it has been deleted or replaced since it was read. Without `is_corrupt`, the read has
    /// failed, and the record may be intact.
    Quarantine {
        row: PayloadRow,
        is_corrupt: bool,
    },
    /// Indexes a retained record that has been verified.
    Restoration(Box<RecordHead>),
    Packs(PackChange),
    Runs(RunChange),
}

/// What a [`Change::Write`] or a [`Change::Headers`] achieved.
#[derive(Clone, Default)]
pub struct Outcome {
    pub is_complete: bool,
    pub duplicate_bytes: u32,
    pub header_blocks: Vec<(BlockKey, HeaderBlock)>,
}

/// What follows from a change once it is committed.
pub enum Effect {
    Indexed {
        extent: Arc<Extent>,
        is_whole: bool,
    },
    EnteredCustody(Location),
    Deleted(PayloadRow),
    /// The row is gone, and its record stays in the segments.
    Retained(Location, StorageClass),
    /// A retained record has a row again, or can be freed because another record of its alias has one.
    Restored {
        location: Location,
        is_duplicate: bool,
    },
    /// The rows of these local records now point to a pack.
    MovedToPack(Vec<Location>),
}

/// The outer error fails the whole group. The inner one refuses one change, which then has had no effect.
pub type ChangeResult = Result<Result<Outcome>>;

/// Applies changes inside one transaction of the index.
pub struct Group<'a, 'b> {
    pub volume: &'a Volume,
    pub index: &'a mut IndexChange<'b>,
    pub sync_error: Option<&'a StoreError>,
    pub effects: Vec<Effect>,
}

impl Group<'_, '_> {
    pub fn apply_change(&mut self, change: &Change) -> ChangeResult {
        match change {
            Change::Write(write) => self.apply_write(write),
            Change::Transaction(transaction) => self.apply_transaction(transaction),
            Change::Headers(change) => {
                let fleet = self.volume.get_fleet();
                let header_blocks = apply_header_change(self.index, change, &self.volume.removals, &fleet)?;
                Ok(Ok(Outcome { header_blocks, ..Outcome::default() }))
            }
            Change::Quarantine { row, is_corrupt } => self.apply_quarantine(row, *is_corrupt),
            Change::Restoration(head) => self.apply_restoration(head),
            Change::Runs(change) => change(self.index.connection).map(|()| Ok(Outcome::default())),
            Change::Packs(change) => change(self).map(|()| Ok(Outcome::default())),
        }
    }

    fn apply_write(&mut self, write: &FinishedWrite) -> ChangeResult {
        let alias = write.item.alias;
        let previous = find_row(self.index.connection, alias)?;
        if let Some(refusal) = self.find_refusal(write, previous.as_ref())? {
            return Ok(Err(refusal));
        }
        let outcome = match (&previous, &write.extent) {
            (Some(row), _) if row.is_whole() => {
                Outcome { is_complete: true, duplicate_bytes: write.range.len() as u32, ..Outcome::default() }
            }
            (_, None) => return Ok(Err(StoreError::NotHeld(alias))),
            (_, Some(extent)) => self.insert_range(write, extent, previous.as_ref())?,
        };
        let aliases = AliasSet::from_iter([alias]);
        if write.class == StorageClass::Custody {
            self.index.set_class(&aliases, StorageClass::Custody)?;
        }
        // Each write leaves its own class in the head, or none if its bytes were discarded.
        if let Some(row) = previous.filter(|row| !row.is_packed())
            && self.index.find_in_custody(&aliases)?.is_some()
        {
            self.effects.push(Effect::EnteredCustody(row.location));
        }
        Ok(Ok(outcome))
    }

    fn find_refusal(&self, write: &FinishedWrite, previous: Option<&PayloadRow>) -> Result<Option<StoreError>> {
        let (records, id) = (&self.volume.records, write.envelope.id());
        if write.failed_sync_count != records.segments.count_failed_syncs() {
            let earlier_failure = || io::Error::other("a sync failed while the payload was being written").into();
            return Ok(Some(self.sync_error.cloned().unwrap_or_else(earlier_failure)));
        }
        if let Some(Err(refusal)) = write.extent.as_ref().map(|extent| extent.check_writable()) {
            return Ok(Some(refusal));
        }
        let is_put = write.extent.as_ref().is_some_and(|extent| extent.envelope.is_none());
        let has_id = |row: &PayloadRow| row.read_envelope(records).is_ok_and(|envelope| envelope.id() == id);
        if is_put && find_whole_rows(self.index.connection, id.to_prefix())?.iter().any(has_id) {
            return Ok(Some(StoreError::RepeatedPut(id)));
        }
        let is_conflict = previous.is_some_and(|row| is_put || row.id_prefix != id.to_prefix());
        Ok(is_conflict.then_some(StoreError::AliasConflict(write.item.alias)))
    }

    /// `partial` is the row of the earlier ranges in `extent`.
    fn insert_range(
        &mut self,
        write: &FinishedWrite,
        extent: &Arc<Extent>,
        partial: Option<&PayloadRow>,
    ) -> Result<Outcome> {
        let size_bytes = write.item.size_bytes;
        let mut chunks = partial.and_then(|row| row.chunks.clone()).unwrap_or_default();
        let duplicates = get_chunk_indexes(&write.range).filter(|index| !chunks.insert(*index));
        let duplicate_bytes = duplicates.map(|index| CHUNK_BYTES.min(size_bytes - index * CHUNK_BYTES)).sum();
        let is_whole = chunks.contains_range(get_chunk_indexes(&(0..size_bytes)));
        if let Some(row) = partial {
            self.index.remove_row(row)?;
        }
        let (address, fleet) = (extent.location.address, self.volume.get_fleet());
        self.index.insert_row(&write.envelope, &write.item, address, (!is_whole).then_some(chunks), &fleet.model)?;
        self.effects.push(Effect::Indexed { extent: extent.clone(), is_whole });
        Ok(Outcome { is_complete: is_whole, duplicate_bytes, ..Outcome::default() })
    }

    fn apply_transaction(&mut self, transaction: &Transaction) -> ChangeResult {
        let index = &mut *self.index;
        let refusal = index.undo_if_refused(|| {
            index.set_class(&transaction.to_cache, StorageClass::Cache)?;
            index.set_class(&transaction.to_custody, StorageClass::Custody)?;
            Ok(index.find_in_custody(&transaction.deletions)?.map(StoreError::CustodyDeletion))
        })?;
        if let Some(refusal) = refusal {
            return Ok(Err(refusal));
        }
        transaction.entries.iter().try_for_each(|(key, value)| index.set_entry(key, value.as_deref()))?;
        for alias in transaction.to_custody.iter() {
            self.effects.extend(find_row(index.connection, alias)?.map(|row| Effect::EnteredCustody(row.location)));
        }
        for alias in transaction.deletions.iter() {
            if let Some(row) = find_row(index.connection, alias)? {
                self.volume.record_payload_removal(index, &row);
                index.delete_payload(&row)?;
                index.insert_tombstone(&row.location)?;
                self.effects.push(Effect::Deleted(row));
            }
        }
        transaction.acknowledged_losses.iter().try_for_each(|alias| delete_loss(index.connection, alias))?;
        transaction.revived.iter().try_for_each(|stream| revive_stream(index.connection, *stream))?;
        transaction.retired.iter().try_for_each(|retired| retire_stream(index.connection, retired))?;
        Ok(Ok(Outcome::default()))
    }

    fn apply_quarantine(&mut self, row: &PayloadRow, is_corrupt: bool) -> ChangeResult {
        let location = row.location;
        if !is_current_row(self.index.connection, row)? {
            return Ok(Err(StoreError::NotHeld(location.alias)));
        }
        let was_in_custody = self.index.find_in_custody(&AliasSet::from_iter([location.alias]))?.is_some();
        let is_sole_copy = was_in_custody && self.volume.directory.profile.has_sole_copies;
        tracing::error!(alias = %location.alias, was_in_custody, is_corrupt, "removing a payload that cannot be verified");
        self.volume.record_payload_removal(self.index, row);
        self.index.delete_payload(row)?;
        if is_sole_copy {
            insert_loss(self.index.connection, &LostPayload { alias: location.alias, id_prefix: Some(row.id_prefix) })?;
        }
        // The copy precedes the commit, after which a start would free the record.
        let (quarantine, records) = (&self.volume.directory.quarantine, &self.volume.records);
        let range =
            DamagedRange { addresses: location.address..location.get_end_address(), alias: Some(location.alias) };
        // A pack is immutable, so it keeps its damaged records itself.
        let can_retain = row.is_whole() && !row.is_packed();
        let mut must_retain = can_retain && !is_corrupt;
        if !must_retain
            && !row.is_packed()
            && (is_sole_copy || was_in_custody && quarantine.has_room(range.addresses.end - range.addresses.start))
            && let Err(error) = quarantine.copy_range(&records.reader, &range)
        {
            tracing::warn!(%error, alias = %location.alias, "cannot copy a record to the quarantine");
            must_retain = can_retain && is_sole_copy;
        }
        if must_retain {
            self.volume.withdraw_extent(location);
            let range = DamagedRange { addresses: records.get_range(&location), ..range };
            insert_damaged_range(self.index.connection, &range)?;
            let class = if was_in_custody { StorageClass::Custody } else { StorageClass::Cache };
            self.effects.push(Effect::Retained(location, class));
            return Ok(Ok(Outcome::default()));
        }
        self.index.insert_corrupt_tombstone(&location)?;
        self.effects.push(Effect::Deleted(row.clone()));
        Ok(Ok(Outcome::default()))
    }
}

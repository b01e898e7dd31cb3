//! The store's thread. Per group of jobs: sync the segments, commit the index, free deleted records, run the callbacks.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use cairn_core::alias::{Alias, AliasSet};
use cairn_core::chunk::get_chunk_indexes;
use cairn_core::envelope::Envelope;
use cairn_core::fleet::Role;
use cairn_core::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_core::storage::{StorageClass, Transaction};

use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, find_row, find_whole_rows};
use crate::index::summaries::{WINDOW_ARRIVAL_COUNT, summarize_window};
use crate::index::write::{Durability, Index, IndexChange};
use crate::record::Location;
use crate::volume::{Extent, Volume};

/// Only a bulk load has this many jobs waiting. A large group writes each page of the index by id once, not once per row.
const MAX_GROUP_JOB_COUNT: usize = 1 << 18;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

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

pub enum Change {
    Write(Box<FinishedWrite>),
    Transaction(Transaction),
    /// Removes the row, unless it has been deleted or replaced since it was read.
    Quarantine(PayloadRow),
}

/// What a [`Change::Write`] achieved.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    pub is_complete: bool,
    pub duplicate_bytes: u32,
}

pub struct Job {
    pub change: Change,
    pub callback: Box<dyn FnOnce(Result<Outcome>) + Send>,
}

/// What follows from a change once it is committed.
enum Effect {
    Indexed { extent: Arc<Extent>, is_whole: bool },
    EnteredCustody(Location),
    Corrupted { location: Location, was_in_custody: bool },
    Deleted(PayloadRow),
}

pub struct Committer {
    /// Declared before `volume`, so that it closes while the directory is still locked.
    pub index: Index,
    pub volume: Arc<Volume>,
    pub partials: BTreeMap<Alias, Arc<Extent>>,
    /// The extents of failed commits. A crash may reveal their rows, so they stay intact until a commit succeeds.
    pub undecided: Vec<Arc<Extent>>,
}

impl Committer {
    /// Returns when every sender is dropped and every job is done.
    pub fn run_jobs(mut self, receiver: Receiver<Job>) {
        loop {
            let timeout = if self.undecided.is_empty() { Duration::MAX } else { RETRY_INTERVAL };
            match receiver.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => {
                    self.run_group(first.into_iter().chain(receiver.try_iter()).take(MAX_GROUP_JOB_COUNT).collect())
                }
            }
        }
    }

    fn run_group(&mut self, jobs: Vec<Job>) {
        let (changes, callbacks): (Vec<_>, Vec<_>) = jobs.into_iter().map(|job| (job.change, job.callback)).unzip();
        let results = self.commit_group(&changes).unwrap_or_else(|error| {
            tracing::warn!(%error, job_count = changes.len(), "cannot commit the index");
            self.volume.report_index_damage(&error);
            self.undecided.extend(changes.iter().filter_map(|change| match change {
                Change::Write(write) => write.extent.clone(),
                _ => None,
            }));
            vec![Err(error); changes.len()]
        });
        // Frees the space of refused writes before the state machine hears of them.
        drop(changes);
        callbacks.into_iter().zip(results).for_each(|(callback, result)| callback(result));
        if let Err(error) = self.index.limit_log() {
            tracing::warn!(%error, "cannot checkpoint the index");
        }
    }

    fn commit_group(&mut self, changes: &[Change]) -> Result<Vec<Result<Outcome>>> {
        let volume = &*self.volume;
        if volume.directory.is_index_damaged() {
            return Err(StoreError::from_index_damage("an earlier operation found the damage"));
        }
        let durability = self.choose_durability(changes)?;
        let sync_result = volume.records.segments.sync_changes().map_err(StoreError::from);
        let (results, effects) = volume.directory.retry_without_ballast(|| {
            self.index.commit_change(durability, |index| {
                if sync_result.is_ok() {
                    index.clear_tombstones()?;
                }
                index.state.recovery_address = volume.space.lock().allocator.get_recovery_address();
                index.state.scrub_cursor = volume.scrub_cursor.load(Ordering::Relaxed);
                let mut group = Group { volume, index, sync_result: &sync_result, effects: Vec::new() };
                let results = changes.iter().map(|change| group.apply_change(change)).collect::<Result<Vec<_>>>()?;
                if volume.directory.identity.role == Role::Station {
                    (0..=changes.len() as i64 / WINDOW_ARRIVAL_COUNT)
                        .try_for_each(|_| summarize_window(group.index))?;
                }
                Ok((results, group.effects))
            })
        })?;
        volume.directory.write_generation(self.index.synced_state.generation);
        effects.into_iter().for_each(|effect| self.apply_effect(effect));
        self.undecided.clear();
        Ok(results)
    }

    fn choose_durability(&self, changes: &[Change]) -> Result<Durability> {
        for change in changes {
            let Change::Write(write) = change else { return Ok(Durability::Synced) };
            // Another reception of the same alias would write its own class into the record.
            let is_sole_writer = write.extent.as_ref().is_some_and(|extent| Arc::strong_count(extent) == 1);
            let is_whole = write.range == (0..write.item.size_bytes);
            if !is_sole_writer || !is_whole || find_row(&self.index.connection, write.item.alias)?.is_some() {
                return Ok(Durability::Synced);
            }
        }
        Ok(Durability::Recoverable)
    }

    fn apply_effect(&mut self, effect: Effect) {
        match effect {
            Effect::Indexed { extent, is_whole } => {
                self.volume.space.lock().allocator.mark_indexed(extent.location.address);
                extent.is_retained.store(is_whole, Ordering::SeqCst);
                if !is_whole {
                    self.partials.insert(extent.location.alias, extent);
                } else {
                    self.partials.remove(&extent.location.alias);
                }
            }
            Effect::EnteredCustody(location) => {
                if let Err(error) = self.volume.records.mark_custody(&location) {
                    tracing::warn!(%error, alias = %location.alias, "cannot mark a record as custody");
                }
            }
            Effect::Corrupted { location, was_in_custody } => {
                tracing::error!(alias = %location.alias, was_in_custody, "removed a payload that failed verification");
                if was_in_custody && let Err(error) = self.copy_to_quarantine(&location) {
                    tracing::warn!(%error, alias = %location.alias, "cannot copy a record to the quarantine");
                }
            }
            Effect::Deleted(row) if row.is_whole() => self.volume.release_whole_record(row.location),
            Effect::Deleted(row) => drop(self.partials.remove(&row.location.alias)),
        }
    }

    /// Keeps the damaged record for the operator, because it may be the only copy.
    fn copy_to_quarantine(&self, location: &Location) -> io::Result<()> {
        let range = location.address..location.get_end_address();
        let file = self.volume.directory.create_quarantine_file(location.alias, range.end - range.start)?;
        let Some(mut file) = file else { return Ok(()) };
        for address in range.clone().step_by(CHUNK_BYTES as usize) {
            let mut buffer = vec![0; u64::from(CHUNK_BYTES).min(range.end - address) as usize];
            self.volume.records.segments.read_at(address, &mut buffer)?;
            file.write_all(&buffer)?;
        }
        file.sync_all()
    }
}

impl Drop for Committer {
    /// Leaves the records that the index lists, or may list, on the disk.
    fn drop(&mut self) {
        for extent in self.partials.values().chain(&self.undecided) {
            extent.is_retained.store(true, Ordering::SeqCst);
        }
    }
}

/// The outer error fails the whole group. The inner one refuses one change, which then has had no effect.
type ChangeResult = Result<Result<Outcome>>;

/// Applies changes inside one transaction of the index.
struct Group<'a, 'b> {
    volume: &'a Volume,
    index: &'a mut IndexChange<'b>,
    sync_result: &'a Result<()>,
    effects: Vec<Effect>,
}

impl Group<'_, '_> {
    fn apply_change(&mut self, change: &Change) -> ChangeResult {
        match change {
            Change::Write(write) => self.apply_write(write),
            Change::Transaction(transaction) => self.apply_transaction(transaction),
            Change::Quarantine(row) => self.apply_quarantine(row),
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
                Outcome { is_complete: true, duplicate_bytes: write.range.len() as u32 }
            }
            (_, None) => return Ok(Err(StoreError::NotHeld(alias))),
            (_, Some(extent)) => self.insert_range(write, extent, previous.as_ref())?,
        };
        let aliases = AliasSet::from_iter([alias]);
        if write.class == StorageClass::Custody {
            self.index.set_class(&aliases, StorageClass::Custody)?;
        }
        // Each write leaves its own class in the head, or none if its bytes were discarded.
        if let Some(row) = previous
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
            return Ok(Some(self.sync_result.clone().err().unwrap_or_else(earlier_failure)));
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
        Ok(Outcome { is_complete: is_whole, duplicate_bytes })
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
                index.delete_payload(&row)?;
                self.effects.push(Effect::Deleted(row));
            }
        }
        Ok(Ok(Outcome::default()))
    }

    fn apply_quarantine(&mut self, row: &PayloadRow) -> ChangeResult {
        let location = row.location;
        if find_row(self.index.connection, location.alias)?.is_none_or(|current| current.arrival != row.arrival) {
            return Ok(Err(StoreError::NotHeld(location.alias)));
        }
        let was_in_custody = self.index.find_in_custody(&AliasSet::from_iter([location.alias]))?.is_some();
        self.index.delete_payload(row)?;
        self.effects.extend([Effect::Corrupted { location, was_in_custody }, Effect::Deleted(row.clone())]);
        Ok(Ok(Outcome::default()))
    }
}

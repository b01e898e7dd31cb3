//! The store's thread. Per group of jobs: sync the segments, commit the index, free deleted records, run the callbacks.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use prost::Message as _;

use crate::change::{Change, Effect, Group, Outcome};
use crate::early_eviction::free_records;
use crate::error::{Result, StoreError};
use crate::index::read::{UNMARKED_ENTRY_KEY, read_alias_set};
use crate::index::row::{find_row, is_current_row};
use crate::index::summaries::{WINDOW_ARRIVAL_COUNT, summarize_window};
use crate::index::write::{Durability, Index};
use crate::packs::{FIRST_PACKED_ADDRESS, read_archive_state};
use crate::record::Location;
use crate::upgrade::read_index_bytes;
use crate::volume::{Extent, Volume};

/// Only a bulk load has this many jobs waiting. A large group writes each page of the index by id once, not once per row.
const MAX_GROUP_JOB_COUNT: usize = 1 << 18;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MARK_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub struct Job {
    pub change: Change,
    /// The job may wait for others until this long after the start of the last group that had such a job.
    pub commit_interval: Duration,
    pub callback: Box<dyn FnOnce(Result<Outcome>) + Send>,
}

pub struct Committer {
    /// Declared before `volume`, so that it closes while the directory is still locked.
    pub index: Index,
    pub volume: Arc<Volume>,
    pub partials: BTreeMap<Alias, Arc<Extent>>,
    /// The extents of failed commits. A crash may reveal their rows, so they stay intact until a commit succeeds.
    pub undecided: Vec<Arc<Extent>>,
    /// The removals of failed commits, by arrival. They precede every later change until a commit succeeds.
    pub pending_removals: BTreeMap<i64, Change>,
    /// The records whose mark of custody could not be written or synced. The index and the file `generation` keep
    /// them, and every group tries again.
    pub unmarked: AliasSet,
}

impl Committer {
    /// Returns when every sender is dropped and every job is done.
    pub fn run_jobs(mut self, receiver: Receiver<Job>) {
        if !self.unmarked.is_empty() {
            self.run_group(Vec::new());
        }
        let mut gathered_at = None;
        loop {
            let idle_timeout = if self.unmarked.is_empty() { Duration::MAX } else { MARK_RETRY_INTERVAL };
            let timeout = if self.undecided.is_empty() { idle_timeout } else { RETRY_INTERVAL };
            match receiver.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => self.run_group(gather_jobs(first.ok(), &receiver, &mut gathered_at)),
            }
        }
    }

    fn run_group(&mut self, jobs: Vec<Job>) {
        let (submitted, callbacks): (Vec<_>, Vec<_>) = jobs.into_iter().map(|job| (job.change, job.callback)).unzip();
        let pending_count = self.pending_removals.len();
        let changes: Vec<_> = std::mem::take(&mut self.pending_removals).into_values().chain(submitted).collect();
        let results = match self.commit_group(&changes) {
            Ok(results) => {
                // Frees the space of refused writes before the state machine hears of them.
                drop(changes);
                results
            }
            Err(error) => {
                tracing::warn!(%error, job_count = changes.len(), "cannot commit the index");
                self.volume.report_index_damage(&error);
                changes.into_iter().map(|change| self.handle_failed_change(change, &error)).collect()
            }
        };
        callbacks
            .into_iter()
            .zip(results.into_iter().skip(pending_count))
            .for_each(|(callback, result)| callback(result));
        if let Err(error) = self.index.limit_log() {
            tracing::warn!(%error, "cannot checkpoint the index");
            self.volume.report_index_damage(&error);
        }
    }

    /// A removal counts as done although its commit has failed: the node must void its receipt, also on a disk that
    /// takes no more writes.
    fn handle_failed_change(&mut self, change: Change, error: &StoreError) -> Result<Outcome> {
        match &change {
            Change::Write(write) => self.undecided.extend(write.extent.clone()),
            Change::Quarantine { row, .. } if is_current_row(&self.index.connection, row).unwrap_or(true) => {
                self.pending_removals.insert(row.arrival, change);
                return Ok(Outcome::default());
            }
            _ => {}
        }
        Err(error.clone())
    }

    fn commit_group(&mut self, changes: &[Change]) -> Result<Vec<Result<Outcome>>> {
        let volume = self.volume.clone();
        if volume.directory.is_index_damaged() {
            return Err(StoreError::from_index_damage("an earlier operation found the damage"));
        }
        volume.records.segments.start_sync();
        let (is_recoverable, sync_result) = (self.is_recoverable(changes)?, OnceCell::new());
        // Without its row, a sole copy that is damaged after a power loss would look like an unfinished put.
        let adds_sole_copy = volume.directory.profile.has_sole_copies
            && changes
                .iter()
                .any(|change| matches!(change, Change::Write(write) if write.class == StorageClass::Custody));
        let durability = if is_recoverable && !adds_sole_copy { Durability::Recoverable } else { Durability::Synced };
        let mut was_disk_full = false;
        let mut commit = |committer: &mut Self| {
            volume.directory.retry_with_reserved_space(|is_disk_full| {
                was_disk_full |= is_disk_full;
                match committer.commit_changes(changes, durability, &sync_result) {
                    // The second attempt refuses the writes, and commits the other changes.
                    Err(_) if matches!(sync_result.get(), Some(Err(_))) => {
                        committer.commit_changes(changes, durability, &sync_result)
                    }
                    result => result,
                }
            })
        };
        let mut result = commit(self);
        if result.as_ref().is_err_and(StoreError::is_storage_full) && self.free_deleted_cache(changes)? {
            result = commit(self);
        }
        if was_disk_full && let Err(error) = volume.directory.retry_with_reserved_space(|_| self.index.restart_log()) {
            tracing::warn!(%error, "cannot checkpoint the index on a full disk");
        }
        let (results, effects) = result?;
        if changes.iter().any(|change| matches!(change, Change::Packs(_) | Change::Quarantine { .. })) {
            let connection = &self.index.connection;
            match read_archive_state(connection).and_then(|state| Ok((state, read_index_bytes(connection)?))) {
                Ok((state, index_bytes)) => volume.capacity.set_packed_totals(&state, index_bytes),
                Err(error) => volume.report_index_damage(&error),
            }
        }
        // If the index or its log is lost, only these bounds show that a zeroed sole copy existed.
        self.write_generation(&effects, !is_recoverable || adds_sole_copy);
        let frees_records = effects.iter().any(|effect| matches!(effect, Effect::Deleted(_) | Effect::MovedToPack(_)));
        let apply_effects = || effects.into_iter().for_each(|effect| self.apply_effect(effect));
        if frees_records {
            volume.run_deletions(apply_effects);
            // The state machine repeats all its deletions in one transaction.
            volume.capacity.clear_early_freed_bytes();
        } else {
            apply_effects();
        }
        self.undecided.clear();
        Ok(results)
    }

    /// Frees the records that `changes` delete, and that the committed index has as cache. Returns whether it freed any.
    fn free_deleted_cache(&self, changes: &[Change]) -> Result<bool> {
        let (volume, connection) = (&self.volume, &self.index.connection);
        if volume.directory.profile.is_archive {
            return Ok(false);
        }
        let (mut deleted, mut kept) = (AliasSet::new(), read_alias_set(connection, "custody")?);
        for change in changes {
            if let Change::Transaction(transaction) = change {
                deleted.insert_all(&transaction.deletions);
                kept.insert_all(&transaction.to_custody);
            }
        }
        let mut locations = Vec::new();
        // A reception of the same alias may return it to custody.
        for alias in deleted.difference(&kept).iter().filter(|alias| volume.find_extent(*alias).is_none()) {
            locations.extend(find_row(connection, alias)?.filter(|row| row.is_whole()).map(|row| row.location));
        }
        let freed_bytes = free_records(&volume.directory.path, &volume.records, &locations, u64::MAX)?;
        volume.capacity.add_early_freed_bytes(freed_bytes);
        Ok(freed_bytes > 0)
    }

    /// Records the bounds of the committed index. It precedes the commit's `effects`, which may free records.
    pub fn write_generation(&self, effects: &[Effect], is_synced: bool) {
        let mut partials =
            BTreeMap::from_iter(self.partials.iter().map(|(alias, it)| (*alias, it.location.size_bytes)));
        for effect in effects {
            match effect {
                Effect::Indexed { extent, is_whole: false } => {
                    partials.insert(extent.location.alias, extent.location.size_bytes)
                }
                Effect::Indexed { extent, is_whole: true } => partials.remove(&extent.location.alias),
                _ => None,
            };
        }
        let (volume, partial_bytes) = (&self.volume, partials.into_values().map(get_allocated_bytes).sum::<u64>());
        let unindexed_bytes = volume.rebuild.as_ref().map_or(0, |rebuild| rebuild.state.footprint_bytes);
        let whole_bytes = unindexed_bytes
            + self.index.state.footprint_bytes.saturating_sub(volume.capacity.get_packed_bytes() + partial_bytes);
        let segment_count = volume.records.segments.get_segment_count();
        let generation = self.index.synced_state.generation;
        volume.directory.write_generation(generation, segment_count, whole_bytes, &self.unmarked, is_synced);
    }

    /// If `sync_result` is empty, applies `changes` while the disk writes the segments, and syncs those before the commit.
    fn commit_changes(
        &mut self,
        changes: &[Change],
        durability: Durability,
        sync_result: &OnceCell<Result<()>>,
    ) -> Result<(Vec<Result<Outcome>>, Vec<Effect>)> {
        let (volume, sync_error) = (&*self.volume, sync_result.get().and_then(|result| result.as_ref().err()));
        let mut unmarked = AliasSet::new();
        let output = self.index.commit_change(durability, |index| {
            index.state.recovery_address = volume.space.lock().allocator.get_recovery_address();
            index.state.scrub_cursor = volume.scrub_cursor.load(Ordering::Relaxed);
            if sync_error.is_none() {
                index.clear_tombstones()?;
            }
            let mut group = Group { volume, index, sync_error, effects: Vec::new() };
            let results = changes.iter().map(|change| group.apply_change(change)).collect::<Result<Vec<_>>>()?;
            if volume.directory.profile.is_archive {
                (0..=changes.len() as i64 / WINDOW_ARRIVAL_COUNT).try_for_each(|_| summarize_window(group.index))?;
            }
            // The marks share the sync, so that no commit is durable before them.
            for alias in self.unmarked.iter() {
                let row = find_row(group.index.connection, alias)?;
                group.effects.extend(row.map(|row| Effect::EnteredCustody(row.location)));
            }
            for effect in &group.effects {
                if let Effect::EnteredCustody(location) = effect
                    && location.address < FIRST_PACKED_ADDRESS
                    && (!mark_custody(volume, location) || sync_error.is_some())
                {
                    unmarked.insert(location.alias);
                }
            }
            if unmarked != self.unmarked {
                let value = (!unmarked.is_empty()).then(|| unmarked.to_encoded().encode_to_vec());
                group.index.set_entry(UNMARKED_ENTRY_KEY, value.as_deref())?;
            }
            if sync_error.is_none() {
                sync_result.get_or_init(|| Ok(volume.records.segments.sync_changes()?)).clone()?;
            }
            Ok((results, group.effects))
        })?;
        self.unmarked = unmarked;
        Ok(output)
    }

    /// Returns whether recovery would repeat the commit if the index lost it: it only adds new, whole records, and
    /// clears no tombstone, which would hide a new record at its address.
    fn is_recoverable(&self, changes: &[Change]) -> Result<bool> {
        // Peers supply headers again after a crash.
        for change in changes.iter().filter(|change| !matches!(change, Change::Headers(_))) {
            let Change::Write(write) = change else { return Ok(false) };
            // Another reception of the same alias would write its own class into the record.
            let is_sole_writer = write.extent.as_ref().is_some_and(|extent| Arc::strong_count(extent) == 1);
            let is_whole = write.range == (0..write.item.size_bytes);
            if !is_sole_writer || !is_whole || find_row(&self.index.connection, write.item.alias)?.is_some() {
                return Ok(false);
            }
        }
        Ok(!self.index.connection.prepare_cached("SELECT 1 FROM tombstones")?.exists([])?)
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
            Effect::EnteredCustody(_) => {}
            Effect::Retained(location, class) => self.volume.retain_record(location, class),
            Effect::Restored { location, is_duplicate } => self.volume.restore_record(location, is_duplicate),
            Effect::MovedToPack(locations) => self.volume.release_adjacent_records(locations),
            Effect::Deleted(row) if row.is_packed() => {}
            Effect::Deleted(row) if row.is_whole() => self.volume.release_whole_record(row.location),
            Effect::Deleted(row) => drop(self.partials.remove(&row.location.alias)),
        }
    }
}

/// Returns `first`, the jobs that wait, and those that arrive for as long as all of them allow. A commit costs about as
/// much for one job as for fifty.
///
/// Each commit of payloads causes a write of their headers. So that does not end the wait, but it starts none either.
fn gather_jobs(first: Option<Job>, receiver: &Receiver<Job>, gathered_at: &mut Option<Instant>) -> Vec<Job> {
    let (mut jobs, mut interval, mut next) = (Vec::new(), None::<Duration>, first);
    while let Some(job) = next {
        if !matches!(job.change, Change::Headers(_)) {
            interval = Some(interval.map_or(job.commit_interval, |interval| interval.min(job.commit_interval)));
        }
        jobs.push(job);
        if jobs.len() == MAX_GROUP_JOB_COUNT {
            break;
        }
        let timeout = interval.zip(*gathered_at).map(|(interval, time)| interval.saturating_sub(time.elapsed()));
        next = receiver.recv_timeout(timeout.unwrap_or_default()).ok();
    }
    if jobs.iter().any(|job| !job.commit_interval.is_zero()) {
        *gathered_at = Some(Instant::now());
    }
    jobs
}

/// Returns whether it succeeded. A failure does not refuse the change: a rebuild also takes the custody from the old index.
fn mark_custody(volume: &Volume, location: &Location) -> bool {
    let result = volume.records.mark_custody(location);
    result
        .inspect_err(|error| tracing::warn!(%error, alias = %location.alias, "cannot mark a record as custody"))
        .is_ok()
}

impl Drop for Committer {
    /// Leaves the records that the index lists, or may list, on the disk.
    fn drop(&mut self) {
        for extent in self.partials.values().chain(&self.undecided) {
            extent.is_retained.store(true, Ordering::SeqCst);
        }
    }
}

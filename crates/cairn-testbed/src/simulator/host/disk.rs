//! Disk operations in progress: their latency, their results, and what a crash leaves of them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cairn_core::driver::{Event, RetiredRequest};
use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_model::storage::{RetiredSelection, StorageClass, Transaction};
use rand::RngExt;

use super::Host;
use super::headers::HeaderOperation;
use crate::run::{Arrival, PutStatus};
use crate::simulator::Defect;
use crate::simulator::catalog::get_observation_index;

/// Syncs run back to back. An operation waits for the one in progress, and is durable at the end of the next.
const SYNC_DURATION_S: f64 = 1.0 / 64.0;
const FULL_SCRUB_DURATION_S: f64 = 7.0 * 86_400.0;
const MIN_SCRUB_BYTES_PER_S: f64 = (1 << 20) as f64 / 60.0;
const SCRUB_PAUSE_S: f64 = 1800.0;

pub enum DiskOperation {
    Put(Arc<Item>),
    Receive { item: Arc<Item>, class: StorageClass, arrival: Arrival },
    Commit(Box<Transaction>),
    Load(AliasSet),
    LoadRetired { request: RetiredRequest, selection: RetiredSelection },
    Headers(HeaderOperation),
}

impl Host<'_> {
    pub(super) fn start_disk_operation(&mut self, mut operation: DiskOperation) {
        self.plant_disk_defect(&mut operation);
        // Checked at issue. A write that is still in progress may yet make the store refuse it, as the contract allows.
        if matches!(&operation, DiskOperation::Commit(transaction) if self.store.deletes_custody(transaction)) {
            self.record_violation("I4: a transaction would delete a payload in custody");
        }
        self.disk_operations.push(((self.now_s / SYNC_DURATION_S).floor() + 2.0) * SYNC_DURATION_S, operation);
    }

    /// Applies `operation` to the store, and returns the event that reports it.
    pub(super) fn complete_disk_operation(&mut self, operation: DiskOperation) -> Event {
        match operation {
            DiskOperation::Put(item) => {
                let (request, range) = (get_observation_index(&item).into(), 0..item.size_bytes);
                let event = self.write_range(item, range, StorageClass::Custody, None);
                let is_stored = matches!(event, Event::Stored { .. });
                self.finish_put(request, if is_stored { PutStatus::Accepted } else { PutStatus::Refused });
                event
            }
            DiskOperation::Receive { item, class, arrival } => {
                self.write_range(item, arrival.range.clone(), class, Some(arrival))
            }
            DiskOperation::Commit(transaction) => {
                Event::Committed { is_durable: self.commit_transaction(*transaction) }
            }
            DiskOperation::Headers(operation) => self.complete_header_write(operation),
            DiskOperation::Load(_) if self.faults.has_read_errors => Event::Loaded { items: Vec::new() },
            DiskOperation::Load(aliases) => Event::Loaded { items: self.store.load_items(&aliases) },
            DiskOperation::LoadRetired { request, selection } => {
                Event::RetiredLoaded { request, rows: Some(self.store.load_retired_streams(&selection)) }
            }
        }
    }

    /// In a crash, each unsynced operation is lost, or reaches the disk unreported. A received range may also be torn,
    /// which leaves a prefix of whole chunks.
    pub(super) fn interrupt_disk_operations(&mut self) {
        while let Some(mut operation) = self.disk_operations.pop_due(f64::INFINITY) {
            // A write of headers never outlives an earlier one.
            if matches!(operation, DiskOperation::Headers(_)) {
                continue;
            }
            let mut is_lost = self.random.random_bool(0.5);
            if let DiskOperation::Receive { class, arrival, .. } = &mut operation
                && self.random.random_bool(0.5)
            {
                arrival.range.end = self.random.random_range(arrival.range.clone()) / CHUNK_BYTES * CHUNK_BYTES;
                *class = StorageClass::Cache;
                is_lost |= arrival.range.is_empty();
            }
            if !is_lost {
                self.complete_disk_operation(operation);
            }
        }
    }

    /// Reads the payload of `item`. Returns false if the read fails or the payload is corrupt. Only the latter is
    /// reported to the node.
    pub(super) fn verify_payload(&mut self, item: &Item) -> bool {
        if self.faults.has_read_errors {
            return false;
        }
        let observation = get_observation_index(item);
        let is_intact = self.has_defect(Defect::SkipVerification) || self.store.verify_payload(observation);
        if !is_intact {
            self.checked_receipts.remove(item.alias);
            self.recorder.record_lost(self.now_s, observation);
            self.pass_event(Event::Corrupted { alias: item.alias, size_bytes: item.size_bytes });
        }
        is_intact
    }

    /// Verifies the whole store at the end of each of the daemon's scrub passes.
    pub(super) fn scrub_if_due(&mut self) {
        if self.scrub_s <= self.now_s {
            let storage_bytes = self.environment.scenario.nodes[self.id.index()].storage_bytes;
            let rate = (storage_bytes as f64 / FULL_SCRUB_DURATION_S).max(MIN_SCRUB_BYTES_PER_S);
            self.scrub_s = self.now_s + SCRUB_PAUSE_S + self.store.get_used_bytes() as f64 / rate;
            for item in self.store.list_corrupt() {
                self.verify_payload(&item);
            }
        }
    }

    fn write_range(
        &mut self,
        item: Arc<Item>,
        range: ByteRange,
        class: StorageClass,
        arrival: Option<Arrival>,
    ) -> Event {
        let sender = arrival.as_ref().map(|arrival| arrival.sender);
        let Some(outcome) = self.store.write_range(&item, &range, class) else {
            self.summary.failed_write_count += 1;
            return Event::StoreFailed { alias: item.alias, sender };
        };
        if self.role == Role::Station
            && sender.map(|sender| self.environment.scenario.get_role(sender)) != Some(Role::Station)
        {
            self.environment.is_at_station[get_observation_index(&item) as usize].store(true, Ordering::Relaxed);
        }
        if let Some(arrival) = arrival {
            self.recorder.record_arrival(Arrival { duplicate_bytes: outcome.duplicate_bytes, ..arrival });
        }
        self.recorder.record_stored(self.now_s, get_observation_index(&item), outcome.is_complete, class);
        Event::Stored { item: self.store.resolve_kind(item), range, is_complete: outcome.is_complete, class, sender }
    }

    fn commit_transaction(&mut self, mut transaction: Transaction) -> bool {
        if !self.faults.has_crashes {
            // Only a restart reads them.
            transaction.entries.clear();
        }
        let Some(outcome) = self.store.commit_transaction(transaction) else {
            return false;
        };
        for observation in outcome.moved_to_cache {
            self.check_release(observation);
            self.recorder.record_class_change(self.now_s, observation, StorageClass::Cache);
        }
        for observation in outcome.moved_to_custody {
            self.recorder.record_class_change(self.now_s, observation, StorageClass::Custody);
        }
        for observation in outcome.deleted {
            self.recorder.record_deleted(self.now_s, observation);
        }
        true
    }
}

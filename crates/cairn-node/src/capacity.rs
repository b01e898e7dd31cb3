//! Tells the state machine how much it may store, as the file system fills or empties and payloads move to packs.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cairn_core::driver::Event;
use cairn_model::storage::{INDEX_FOOTPRINT_BYTES, get_capacity_bytes};
use cairn_store::{Capacity, StoreConfig};
use parking_lot::Mutex;

use crate::handle::NodeHandle;

/// Of real time. A put measures for itself, so this only delays what transfers and the status know.
pub const POLL_PERIOD: Duration = Duration::from_secs(1);
/// Tiering frees space that waiting transfers need.
pub const ARCHIVE_POLL_PERIOD: Duration = Duration::from_millis(100);
/// Other programs change the available bytes all the time. A change below this part of the free space is not reported.
const IGNORED_CHANGE_DIVISOR: u64 = 16;
/// The status warns once less than this part of the capacity is free, if the file system is the limit.
const WARNING_DIVISOR: u64 = 10;

/// See [`cairn_core::status::DriverReport`].
#[derive(Clone, Copy, Default)]
pub(crate) struct TieredBytes {
    pub remote_bytes: u64,
    pub releasable_bytes: u64,
}

/// The capacity that the state machine has.
pub(crate) struct ReportedCapacity {
    capacity_bytes: Mutex<u64>,
    tiered_bytes: Mutex<TieredBytes>,
    /// See [`cairn_core::status::DriverReport`] for this and the next two.
    pub nominal_bytes: u64,
    pub unidentified_loss_count: AtomicU64,
    pub repeat_count: AtomicU64,
}

impl ReportedCapacity {
    pub fn new(config: &StoreConfig) -> Self {
        Self {
            capacity_bytes: Mutex::new(get_capacity_bytes(config.storage_bytes)),
            tiered_bytes: Mutex::default(),
            nominal_bytes: config.measure_nominal_capacity(),
            unidentified_loss_count: AtomicU64::new(0),
            repeat_count: AtomicU64::new(0),
        }
    }

    pub fn get_tiered_bytes(&self) -> TieredBytes {
        *self.tiered_bytes.lock()
    }
}

impl NodeHandle {
    /// Reads the store's damage for the next health record. This also notices files that the operator has deleted from
    /// the quarantine. After an error, the last count stays.
    pub(crate) fn update_damage(&self) {
        if let Ok(damage) = self.store.read_damage_report() {
            let loss_count = damage.list_unreported_losses().len() as u64;
            self.reported_capacity.unidentified_loss_count.store(loss_count, Ordering::Relaxed);
        }
    }

    /// Returns [`cairn_store::Store::read_repeat_count`], and keeps it for the next health record. After an error, the last
    /// count stays.
    pub(crate) fn update_repeat_count(&self) -> u64 {
        let count = &self.reported_capacity.repeat_count;
        if let Ok(repeat_count) = self.store.read_repeat_count() {
            count.store(repeat_count, Ordering::Relaxed);
        }
        count.load(Ordering::Relaxed)
    }

    /// Measures the capacity, and reports it ahead of any later request if it has changed.
    pub(crate) fn update_capacity(&self) -> Capacity {
        let mut reported_bytes = self.reported_capacity.capacity_bytes.lock();
        let capacity = self.store.measure_capacity();
        // The state machine counts packed payloads as held.
        let capacity_bytes = capacity.capacity_bytes + capacity.packed_bytes;
        let free_bytes = capacity.capacity_bytes.saturating_sub(capacity.used_bytes);
        let ignored_bytes = if capacity.is_limited_by_file_system { free_bytes / IGNORED_CHANGE_DIVISOR } else { 0 };
        if capacity_bytes.abs_diff(*reported_bytes) > ignored_bytes {
            *reported_bytes = capacity_bytes;
            self.reporter.report_event(Event::CapacityChanged { capacity_bytes });
        }
        if let Some(archive) = &self.archive {
            // Tiering frees only what exceeds the local share, and only while it can verify the packs.
            let local_share = if archive.get_error().is_none() { archive.get_local_share() } else { 0.0 };
            *self.reported_capacity.tiered_bytes.lock() = TieredBytes {
                remote_bytes: capacity.packed_bytes.saturating_sub(capacity.packed_count * INDEX_FOOTPRINT_BYTES),
                releasable_bytes: capacity.used_bytes.min((local_share * capacity.capacity_bytes as f64) as u64),
            };
        }
        capacity
    }
}

pub(crate) fn describe_shortage(capacity: &Capacity) -> Option<String> {
    let free_bytes = capacity.capacity_bytes.saturating_sub(capacity.used_bytes);
    (capacity.is_limited_by_file_system && free_bytes <= capacity.capacity_bytes / WARNING_DIVISOR).then(|| {
        format!("the file system is filling before storage_bytes is reached: {free_bytes} bytes are left for payloads")
    })
}

pub(crate) async fn poll_capacity(handle: NodeHandle, period: Duration) {
    loop {
        tokio::time::sleep(period).await;
        let node = handle.clone();
        let update = move |_: &_| {
            node.update_damage();
            node.update_repeat_count();
            node.update_capacity();
        };
        if handle.run_on_store(update).await.is_err() {
            return;
        }
    }
}

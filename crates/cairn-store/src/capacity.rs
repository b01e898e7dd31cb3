//! The bytes that payloads may use: the lower of what the quota leaves and what the file system has room for.
//!
//! The second is the footprint in use, plus the available bytes, minus a margin for the index and minus the bytes that
//! admitted writes have yet to write. It therefore stays constant while the store itself writes and deletes.
//!
//! If the file system has less room than the quota, that room, less half of the reserve, is `storage.capacity_bytes`.
//! The node evicts cache to fit, warns when under a tenth is free, and says `full` when custody fills it. A limit that
//! the file system does not report, such as a user's quota, counts for a minute after a failed write.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cairn_model::storage::{INDEX_FOOTPRINT_BYTES, get_allocated_bytes, get_capacity_bytes};
use parking_lot::{Mutex, MutexGuard};

use crate::config::StoreConfig;
use crate::directory::{Directory, measure_file_system};
use crate::packs::ArchiveState;
use crate::rebuild::InterimState;

/// How long a write that failed for lack of space bounds the capacity. A user's or project's disk quota shows only so.
const FAILED_WRITE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// The bound on the footprint of the payloads on the local disk.
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// The footprint of the payloads that are only in packs. It counts in neither of the above.
    pub packed_bytes: u64,
    pub packed_count: u64,
    /// The file system, and not `storage_bytes`, sets `capacity_bytes`.
    pub is_limited_by_file_system: bool,
}

pub struct CapacityMeter {
    quota_bytes: u64,
    /// What payloads leave free on the file system.
    margin_bytes: u64,
    unwritten_bytes: AtomicU64,
    /// Damaged records that remain in the segments.
    retained_bytes: AtomicU64,
    /// The footprint of the records that count as used, and are [already freed](crate::early_eviction).
    early_freed_bytes: AtomicU64,
    packed_count: AtomicU64,
    packed_bytes: AtomicU64,
    packed_index_bytes: AtomicU64,
    reserve_share_bytes: u64,
    /// When a write last failed for lack of space, and the footprint of everything else at that time.
    failed_write: Mutex<Option<(Instant, u64)>>,
    was_limited_by_file_system: AtomicBool,
    /// Held while freed blocks may not show as available yet.
    deletion_lock: Mutex<()>,
    last_capacity_bytes: AtomicU64,
}

impl CapacityMeter {
    pub fn new(config: &StoreConfig, interim: Option<InterimState>) -> Self {
        let mut quota_bytes = get_capacity_bytes(config.storage_bytes);
        if let Some(interim) = interim {
            quota_bytes = quota_bytes.saturating_sub(interim.footprint_bytes).min(interim.max_used_bytes);
        }
        Self {
            quota_bytes,
            margin_bytes: 4 * config.get_reserve_share_bytes(),
            unwritten_bytes: AtomicU64::new(0),
            retained_bytes: AtomicU64::new(0),
            early_freed_bytes: AtomicU64::new(0),
            packed_count: AtomicU64::new(0),
            packed_bytes: AtomicU64::new(0),
            packed_index_bytes: AtomicU64::new(0),
            reserve_share_bytes: config.get_reserve_share_bytes(),
            failed_write: Mutex::default(),
            was_limited_by_file_system: AtomicBool::new(false),
            deletion_lock: Mutex::default(),
            last_capacity_bytes: AtomicU64::new(quota_bytes),
        }
    }

    /// Returns the capacity of a store without damage on a large disk. A packed payload keeps its rows in the index.
    pub fn get_quota_bytes(&self) -> u64 {
        self.quota_bytes.saturating_sub(self.packed_index_bytes.load(Ordering::Relaxed))
    }

    /// A long envelope moves into its row with the payload's release, and can take the row past its footprint. So the
    /// packed payloads are charged the whole index, less a share of the reserve, within what their rows can take.
    pub fn set_packed_totals(&self, state: &ArchiveState, index_bytes: u64) {
        let [min_bytes, max_bytes] =
            [INDEX_FOOTPRINT_BYTES, get_allocated_bytes(1)].map(|bytes| state.packed_count * bytes);
        let charged_bytes = index_bytes.saturating_sub(self.reserve_share_bytes).clamp(min_bytes, max_bytes);
        self.packed_index_bytes.store(charged_bytes, Ordering::Relaxed);
        self.packed_count.store(state.packed_count, Ordering::Relaxed);
        self.packed_bytes.store(state.packed_footprint_bytes, Ordering::Relaxed);
    }

    pub fn get_packed_bytes(&self) -> u64 {
        self.packed_bytes.load(Ordering::Relaxed)
    }

    pub fn add_unwritten_bytes(&self, bytes: u64) {
        self.unwritten_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn subtract_unwritten_bytes(&self, bytes: u64) {
        self.unwritten_bytes.fetch_sub(bytes, Ordering::Relaxed);
    }

    pub fn set_retained_bytes(&self, bytes: u64) {
        self.retained_bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes.load(Ordering::Relaxed)
    }

    pub fn add_early_freed_bytes(&self, bytes: u64) {
        self.early_freed_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn clear_early_freed_bytes(&self) {
        self.early_freed_bytes.store(0, Ordering::Relaxed);
    }

    /// `used_bytes` excludes the write that failed.
    pub fn record_failed_write(&self, used_bytes: u64) {
        *self.failed_write.lock() = Some((Instant::now(), used_bytes));
    }

    /// If the file system set the last capacity, returns a guard during whose life the capacity does not fall.
    pub fn pause_if_limited(&self) -> Option<MutexGuard<'_, ()>> {
        self.was_limited_by_file_system.load(Ordering::Relaxed).then(|| self.deletion_lock.lock())
    }

    /// Returns the footprint at which the file system would have `margin_bytes` left.
    fn measure_file_system_limit(&self, directory: &Directory, used_bytes: u64, margin_bytes: u64) -> u64 {
        let claimed_bytes = directory.refill_reserved_space() + self.unwritten_bytes.load(Ordering::Relaxed);
        let used_bytes = used_bytes.saturating_sub(self.early_freed_bytes.load(Ordering::Relaxed));
        let Some(space) = measure_file_system(&directory.path) else { return u64::MAX };
        used_bytes.saturating_add(space.available_bytes).saturating_sub(claimed_bytes + margin_bytes)
    }

    /// Returns the footprint up to which the store begins writes. It exceeds the capacity that the state machine knows,
    /// so that a write which that has admitted is refused only if the disk has filled meanwhile.
    pub fn measure_write_limit(&self, directory: &Directory, used_bytes: u64) -> u64 {
        self.get_quota_bytes().min(self.measure_file_system_limit(directory, used_bytes, self.margin_bytes / 2))
    }

    pub fn measure_capacity(&self, directory: &Directory, used_bytes: u64) -> Capacity {
        let damaged_bytes = directory.quarantine.get_excess_bytes() + self.get_retained_bytes();
        let quota_limit = self.get_quota_bytes().saturating_sub(damaged_bytes);
        let deletion_guard = self.deletion_lock.try_lock();
        let mut file_system_limit = self.measure_file_system_limit(directory, used_bytes, self.margin_bytes);
        if deletion_guard.is_none() {
            file_system_limit = self.last_capacity_bytes.load(Ordering::Relaxed);
        }
        // A failure that the available bytes explain needs no bound, and must not outlast the freeing of space.
        let mut failed_write = self.failed_write.lock();
        failed_write
            .take_if(|(failed_at, _)| failed_at.elapsed() > FAILED_WRITE_TIMEOUT || file_system_limit <= used_bytes);
        if let Some((_, limit)) = *failed_write {
            file_system_limit = file_system_limit.min(limit.saturating_sub(self.margin_bytes));
        }
        let capacity_bytes = quota_limit.min(file_system_limit);
        let is_limited_by_file_system = file_system_limit < quota_limit;
        self.last_capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
        self.was_limited_by_file_system.store(is_limited_by_file_system, Ordering::Relaxed);
        Capacity {
            capacity_bytes,
            used_bytes,
            packed_bytes: self.packed_bytes.load(Ordering::Relaxed),
            packed_count: self.packed_count.load(Ordering::Relaxed),
            is_limited_by_file_system,
        }
    }
}

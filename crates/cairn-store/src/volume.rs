//! The state that all threads of an open store share, and the ownership of space by writes in progress.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use cairn_model::alias::Alias;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::grid::Tile;
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use parking_lot::{Condvar, Mutex, RwLock};

use crate::capacity::{Capacity, CapacityMeter};
use crate::config::{Notice, StoreConfig};
use crate::directory::Directory;
use crate::error::{Result, StoreError};
use crate::header_log::HeaderLog;
use crate::index::damage::DamagedRange;
use crate::packs::PackReader;
use crate::rebuild::{InterimState, Rebuild};
use crate::record::{Location, Records};
use crate::recovery::mark_index_unreadable;
use crate::removal_log::RemovalLog;
use crate::retention::RetainedRanges;
use crate::segment_reader::SegmentReader;
use crate::space::Allocator;
use crate::zero_fill::ZeroFill;

/// The state machine may grant space whose deletion is still on its way to the store.
const SPACE_TIMEOUT: Duration = Duration::from_secs(2);
/// The usual block of a file system.
const BLOCK_BYTES: u64 = 4096;

pub struct Space {
    pub allocator: Allocator,
    pub zero_fill: ZeroFill,
    /// The footprints of whole payloads, partial payloads and writes in progress.
    pub used_bytes: u64,
}

pub struct Volume {
    pub directory: Directory,
    pub records: Records,
    pub fleet: RwLock<Arc<Fleet>>,
    pub listener: Arc<dyn Fn(Notice) + Send + Sync>,
    pub space: Mutex<Space>,
    /// The address from which the scrub continues.
    pub scrub_cursor: AtomicI64,
    pub capacity: CapacityMeter,
    pub pack_reader: OnceLock<Arc<dyn PackReader>>,
    /// The last argument of [`crate::Store::announce_unindexed_packs`].
    pub has_unindexed_packs: AtomicBool,
    /// The id prefixes of sole copies whose last read failed with a media error.
    pub unreadable: Mutex<BTreeMap<Alias, u64>>,
    pub retained: Mutex<RetainedRanges>,
    pub removals: RemovalLog,
    /// Only an archive has one.
    pub header_log: Option<HeaderLog>,
    /// Present while the index is an interim one.
    pub rebuild: Option<Rebuild>,
    /// The keys of the spatial index whose lack of runs has slowed a query.
    pub requested_run_keys: Mutex<BTreeSet<Tile>>,
    /// The removals of corrupt or unreadable payloads that have been submitted, and not refused.
    pub quarantine_count: AtomicU64,
    /// The id prefixes and times of the latest of those submissions, oldest first.
    pub recent_quarantines: Mutex<VecDeque<(u64, Instant)>>,
    /// See [`crate::Store::acknowledge_quarantine`].
    pub acknowledged_quarantine_count: AtomicU64,
    space_freed: Condvar,
    freed_count: AtomicU64,
    /// Records whose hole could not be punched. They count against the quota until it can.
    unpunched: Mutex<Vec<Location>>,
    /// Receptions of one alias share an extent, so that their ranges assemble and count against the quota once.
    shared_extents: Mutex<BTreeMap<Alias, Weak<Extent>>>,
}

/// The space of a record that is partial or being written. Dropping it frees the space, unless it is retained.
pub struct Extent {
    volume: Arc<Volume>,
    pub location: Location,
    /// The envelope of the first reception, whose length fixed the layout. `None` for a put.
    pub envelope: Option<Envelope>,
    /// The index owns the space: the payload is whole, or the store is closing.
    pub is_retained: AtomicBool,
    /// Its whole record became unreadable, and must stay as it is. No write to it gets a row.
    pub is_withdrawn: AtomicBool,
    /// The payload bytes that have no disk blocks yet.
    unwritten_bytes: AtomicU64,
}

impl Extent {
    pub fn check_writable(&self) -> Result<()> {
        if self.is_withdrawn.load(Ordering::SeqCst) { Err(StoreError::NotHeld(self.location.alias)) } else { Ok(()) }
    }

    pub fn count_written_bytes(&self, written_bytes: u64) {
        let subtract = |bytes: u64| Some(bytes.saturating_sub(written_bytes));
        let previous = self.unwritten_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).unwrap_or(0);
        self.volume.capacity.subtract_unwritten_bytes(previous.min(written_bytes));
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        let mut extents = self.volume.shared_extents.lock();
        if extents.get(&self.location.alias).is_some_and(|extent| extent.strong_count() == 0) {
            extents.remove(&self.location.alias);
        }
        drop(extents);
        self.count_written_bytes(u64::MAX);
        if !*self.is_retained.get_mut() {
            self.volume.free_record(self.location);
        }
    }
}

impl Volume {
    pub fn new(
        config: &StoreConfig,
        directory: Directory,
        records: Records,
        space: Space,
        scrub_cursor: i64,
        interim: Option<InterimState>,
    ) -> Self {
        Self {
            header_log: directory.profile.is_archive.then(|| HeaderLog::new(&directory.path)),
            directory,
            records,
            fleet: RwLock::new(config.fleet.clone()),
            listener: config.listener.clone(),
            space: Mutex::new(space),
            scrub_cursor: scrub_cursor.into(),
            capacity: CapacityMeter::new(config, interim),
            rebuild: interim.map(|state| Rebuild::new(config, state)),
            pack_reader: OnceLock::new(),
            has_unindexed_packs: false.into(),
            unreadable: Mutex::default(),
            retained: Mutex::default(),
            removals: RemovalLog::default(),
            requested_run_keys: Mutex::default(),
            quarantine_count: AtomicU64::new(0),
            recent_quarantines: Mutex::default(),
            acknowledged_quarantine_count: AtomicU64::new(0),
            space_freed: Condvar::new(),
            freed_count: AtomicU64::new(0),
            unpunched: Mutex::default(),
            shared_extents: Mutex::default(),
        }
    }

    pub fn get_fleet(&self) -> Arc<Fleet> {
        self.fleet.read().clone()
    }

    pub fn find_extent(&self, alias: Alias) -> Option<Arc<Extent>> {
        self.shared_extents.lock().get(&alias)?.upgrade()
    }

    /// Returns space for a record with the lengths of `location`, whose address is ignored. With an `envelope`, that is
    /// the extent of its alias, if there is one.
    pub fn allocate_extent(self: &Arc<Self>, location: Location, envelope: Option<&Envelope>) -> Result<Arc<Extent>> {
        let unpunched = std::mem::take(&mut *self.unpunched.lock());
        unpunched.into_iter().for_each(|location| self.free_record(location));
        let size_bytes = location.size_bytes;
        let (footprint_bytes, deadline) = (get_allocated_bytes(size_bytes), Instant::now() + SPACE_TIMEOUT);
        let mut space = self.space.lock();
        loop {
            if let Some(extent) = envelope.and_then(|envelope| self.find_extent(envelope.alias())) {
                return Ok(extent);
            }
            let capacity_bytes = self.capacity.measure_write_limit(&self.directory, space.used_bytes);
            if space.used_bytes + footprint_bytes <= capacity_bytes {
                break;
            }
            let is_hopeless = footprint_bytes > self.capacity.get_quota_bytes();
            if is_hopeless || self.space_freed.wait_until(&mut space, deadline).timed_out() {
                return Err(StoreError::QuotaExceeded { size_bytes, used_bytes: space.used_bytes, capacity_bytes });
            }
        }
        space.used_bytes += footprint_bytes;
        let Range { end: length, .. } = self.records.get_range(&Location { address: 0, ..location });
        let address = space.allocator.allocate_range(length);
        let Space { allocator, zero_fill, .. } = &mut *space;
        // The lock keeps other records out of the range until its zeros are written.
        if let Some(range) = zero_fill.record_allocation(address..address + length, envelope.is_none(), allocator)
            && let Err(error) = self.records.segments.write_zeros(range.clone())
        {
            tracing::debug!(%error, ?range, "cannot write zeros ahead of puts");
            // On a full disk, the record may need their blocks.
            let _ = self.records.segments.punch_hole(range);
        }
        Ok(self.register_extent(Location { address, ..location }, envelope.cloned()))
    }

    /// Takes ownership of space that is already allocated and counted.
    pub fn register_extent(self: &Arc<Self>, location: Location, envelope: Option<Envelope>) -> Arc<Extent> {
        self.capacity.add_unwritten_bytes(location.size_bytes.into());
        let unwritten_bytes = AtomicU64::new(location.size_bytes.into());
        let (volume, (is_retained, is_withdrawn)) = (self.clone(), Default::default());
        let extent = Arc::new(Extent { volume, location, envelope, is_retained, is_withdrawn, unwritten_bytes });
        if extent.envelope.is_some() {
            self.shared_extents.lock().insert(location.alias, Arc::downgrade(&extent));
        }
        extent
    }

    /// Frees a whole record that has left the index, as soon as no reception writes to it.
    pub fn release_whole_record(&self, location: Location) {
        match self.find_extent(location.alias).filter(|extent| extent.location == location) {
            Some(extent) => extent.is_retained.store(false, Ordering::SeqCst),
            None => self.free_record(location),
        }
    }

    /// As [`Self::release_whole_record`] for each. An archive's records share blocks, which only a hole across them frees.
    pub fn release_adjacent_records(&self, mut locations: Vec<Location>) {
        let is_being_written = |location: &mut Location| self.find_extent(location.alias).is_some();
        let shared: Vec<_> = locations.extract_if(.., is_being_written).collect();
        shared.into_iter().for_each(|location| self.release_whole_record(location));
        locations.sort_unstable_by_key(|location| location.address);
        for run in locations.chunk_by(|left, right| self.records.get_range(left).end == right.address) {
            let range = run[0].address..self.records.get_range(&run[run.len() - 1]).end;
            if self.free_records(run, range.clone()) {
                self.punch_block_if_unused(range.start);
                self.punch_block_if_unused(range.end);
            }
        }
    }

    /// Frees the block that contains `address`, if the holes on both sides have left only zeros in it.
    fn punch_block_if_unused(&self, address: u64) {
        let start = address - address % BLOCK_BYTES;
        // The lock keeps new extents out of the block.
        let space = self.space.lock();
        let extents: Vec<_> = self.shared_extents.lock().values().filter_map(Weak::upgrade).collect();
        let overlaps = |extent: &Arc<Extent>| {
            extent.location.address < start + BLOCK_BYTES && start < extent.location.get_end_address()
        };
        let reads_zeros = |reader: &SegmentReader| {
            let mut block = [0; BLOCK_BYTES as usize];
            reader.read_at(start, &mut block).is_ok() && block == [0; BLOCK_BYTES as usize]
        };
        if start + BLOCK_BYTES <= space.allocator.get_recovery_address()
            && !extents.iter().any(overlaps)
            && reads_zeros(&self.records.reader)
            && reads_zeros(&self.records.reader.bypass_cache(0))
        {
            let _ = self.records.segments.punch_hole(start..start + BLOCK_BYTES);
        }
        // Dropping the last reference to an extent takes the lock.
        drop(space);
    }

    /// Refuses the receptions that share the space of the whole record at `location`, which is about to be retained.
    pub fn withdraw_extent(&self, location: Location) {
        if let Some(extent) = self.find_extent(location.alias).filter(|extent| extent.location == location) {
            extent.is_withdrawn.store(true, Ordering::SeqCst);
        }
    }

    /// Counts a whole record that has left the index, but must stay on the disk, against the capacity instead.
    pub fn retain_record(&self, location: Location, class: StorageClass) {
        self.space.lock().used_bytes -= get_allocated_bytes(location.size_bytes);
        let range = DamagedRange { addresses: self.records.get_range(&location), alias: Some(location.alias) };
        self.change_retained(|retained| retained.insert_range(range, Some(class)));
    }

    /// Reverses [`Self::retain_record`], and then frees the record if it `is_duplicate`.
    pub fn restore_record(&self, location: Location, is_duplicate: bool) {
        self.change_retained(|retained| retained.remove_addresses(&self.records.get_range(&location)));
        self.space.lock().used_bytes += get_allocated_bytes(location.size_bytes);
        if is_duplicate {
            self.release_whole_record(location);
        }
    }

    pub fn change_retained(&self, change: impl FnOnce(&mut RetainedRanges)) {
        let mut retained = self.retained.lock();
        change(&mut retained);
        self.capacity.set_retained_bytes(retained.get_total_bytes());
    }

    pub fn measure_capacity(&self) -> Capacity {
        let space = self.space.lock();
        self.capacity.measure_capacity(&self.directory, space.used_bytes)
    }

    /// Runs `delete`, which frees records. ext4 and XFS report freed blocks as available only after a sync, so while
    /// the file system limits the capacity, one follows.
    pub fn run_deletions(&self, delete: impl FnOnce()) {
        let Some(_measurement_pause) = self.capacity.pause_if_limited() else { return delete() };
        let freed_count = self.freed_count.load(Ordering::Relaxed);
        delete();
        if self.freed_count.load(Ordering::Relaxed) != freed_count {
            if let Err(error) = self.records.segments.sync_changes() {
                tracing::warn!(%error, "cannot sync freed records");
            }
            self.space_freed.notify_all();
        }
    }

    fn free_record(&self, location: Location) {
        self.free_records(&[location], self.records.get_range(&location));
    }

    /// `range` is exactly what the adjacent `locations` occupy. Returns whether it is now a hole.
    fn free_records(&self, locations: &[Location], range: Range<u64>) -> bool {
        if let Err(error) = self.records.segments.punch_hole(range.clone()) {
            tracing::warn!(%error, ?range, "cannot free a record; the next allocation tries again");
            self.unpunched.lock().extend(locations);
            return false;
        }
        let mut space = self.space.lock();
        self.freed_count.fetch_add(1, Ordering::Relaxed);
        space.allocator.free_range(range);
        space.used_bytes -= locations.iter().map(|location| get_allocated_bytes(location.size_bytes)).sum::<u64>();
        self.space_freed.notify_all();
        true
    }

    /// Schedules a rebuild of the index if a write has met a segment file whose records the opening did not read.
    pub fn convert_write_error(&self, error: std::io::Error) -> StoreError {
        if error.kind() != std::io::ErrorKind::AlreadyExists {
            return error.into();
        }
        let error = StoreError::from_index_damage("a segment file has appeared since the start");
        self.report_index_damage(&error);
        error
    }

    /// Schedules a rebuild of the index if `error` shows that it is damaged. A media error may pass, so it only makes the
    /// next start read the whole index. A lost write only needs a restart.
    pub fn report_index_damage(&self, error: &StoreError) {
        let needs_restart = match error {
            StoreError::IndexDamaged(_) => self.directory.mark_index_damaged(),
            StoreError::IndexUnreadable(_) => {
                if let Err(error) = mark_index_unreadable(&self.directory.path) {
                    tracing::error!(%error, "cannot mark the index as unreadable");
                }
                true
            }
            StoreError::IndexWriteLost => true,
            _ => false,
        };
        if needs_restart {
            tracing::error!(%error);
            (self.listener)(Notice::IndexDamaged);
        }
    }
}

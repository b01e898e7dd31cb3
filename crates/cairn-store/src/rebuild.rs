//! Rebuilding a station's large index while the station runs. journal/background-rebuild.md has the alternatives.
//!
//! 1. The opening replaces the damaged index by an **interim index**, with the control records that it could salvage. That
//!    index takes new payloads, at addresses above all earlier records. To the state machine, the older ones are lost, and
//!    [`cairn_model::storage::RestoredState::is_rebuilding`] keeps it catching up.
//! 2. The `builder` verifies the older records on many threads, takes the packs' records from its caller, and fills a new
//!    index in the directory `rebuilt`. It frees nothing, and leaves whatever is not a whole record as a gap. What the
//!    `damaged_index` still lists is not read again.
//! 3. The next opening `merge`s the interim index into the new one, and an ordinary recovery examines the gaps.
//!
//! A crash in step 2 or during the merge repeats step 2. A robot, a satellite, a repair, a small store, one that lacks a
//! segment file and one on a nearly full disk rebuild the index before the opening returns; see [`crate::recovery`].

mod builder;
mod damaged_index;
mod loader;
mod merge;
mod segment_scan;
mod sorter;
mod state;

use std::fs;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

pub use self::builder::{IndexBuilder, PackPreparer, PackRows};
use self::damaged_index::keep_damaged_index;
pub use self::merge::{install_merged_index, merge_interim_index};
use self::segment_scan::find_records_end;
pub use self::state::{
    INTERIM_ENTRY_KEY, InterimState, UNEXAMINED_ENTRY_KEY, is_index_incomplete, read_interim_state,
    read_unexamined_state,
};
use crate::config::StoreConfig;
use crate::directory::{read_record_footprint_bytes, sync_directory};
use crate::error::{Result, StoreError, ignore_not_found};
use crate::index::file::IndexFile;
use crate::record::Records;
use crate::recovery::Salvage;
use crate::store::Store;
use crate::upgrade::measure_available_bytes;

const BUILD_DIRECTORY: &str = "rebuilt";
const DAMAGED_DIRECTORY: &str = "damaged";
/// An opening that finds this many failed merges rebuilds the index itself.
pub const MAX_MERGE_COUNT: u32 = 3;
/// The free space that a build needs beyond its index, its sort and the new payloads' first minutes.
const MIN_SPARE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug)]
pub struct RebuildLimits {
    /// A station whose segments end at this address or later rebuilds its index in the background.
    pub min_background_bytes: u64,
    /// The addresses that one thread scans at a time; a multiple of 512.
    pub slice_bytes: u64,
}

impl RebuildLimits {
    /// For a caller that runs no [`IndexBuilder`]. Its opening also finishes a rebuild that another has begun.
    pub const FOREGROUND: Self = Self { min_background_bytes: u64::MAX, ..Self::BACKGROUND };
    /// A smaller store has at most 65,536 records, whose rebuild takes 6 s.
    pub const BACKGROUND: Self = Self { min_background_bytes: 32 << 20, slice_bytes: 8 << 20 };

    pub(crate) fn allows_background(&self) -> bool {
        self.min_background_bytes < u64::MAX
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RebuildProgress {
    /// The earlier payloads that the present attempt has found.
    pub found_count: u64,
    /// That of the last attempt that failed.
    pub error: Option<String>,
}

/// What the threads of a store with an interim index share.
pub struct Rebuild {
    pub state: InterimState,
    config: StoreConfig,
    pub progress: Mutex<RebuildProgress>,
    is_cancelled: AtomicBool,
}

impl Rebuild {
    pub fn new(config: &StoreConfig, state: InterimState) -> Self {
        Self { state, config: config.clone(), progress: Mutex::default(), is_cancelled: false.into() }
    }

    fn check_cancellation(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) { Err(StoreError::RebuildCancelled) } else { Ok(()) }
    }
}

/// Removes the damaged index. Returns the state of a new interim index, or `None` if the opening must rebuild the index itself.
pub fn plan_rebuild(
    config: &StoreConfig,
    records: &Records,
    salvage: &Salvage,
    damaged_file: &mut IndexFile,
    may_defer: bool,
) -> Result<Option<InterimState>> {
    // The sorted rows take a third of the index's size.
    let build_bytes = damaged_file.read_size_bytes().unwrap_or(0) * 4 / 3;
    let measure_spare_bytes = || measure_available_bytes(&config.directory).saturating_sub(build_bytes);
    let may_defer = may_defer
        && config.get_profile().is_archive
        && records.segments.find_end_address()? >= config.rebuild_limits.min_background_bytes
        && !salvage.has_absent_ranges();
    if !may_defer || measure_spare_bytes() < build_bytes + MIN_SPARE_BYTES {
        remove_directory(&config.directory, DAMAGED_DIRECTORY)?;
    } else if damaged_file.has_checksums() {
        keep_damaged_index(&config.directory)?;
    }
    damaged_file.delete_files()?;
    remove_directory(&config.directory, BUILD_DIRECTORY)?;
    let spare_bytes = measure_spare_bytes();
    if !may_defer || spare_bytes < MIN_SPARE_BYTES {
        return Ok(None);
    }
    Ok(Some(InterimState {
        end_address: find_records_end(records)?,
        footprint_bytes: read_record_footprint_bytes(&config.directory).unwrap_or(0),
        is_salvage_complete: salvage.is_complete,
        max_used_bytes: spare_bytes / 2,
        is_built: false,
        merge_count: 0,
    }))
}

/// For an opening whose index is complete.
pub fn remove_rebuild_files(data_directory: &Path) -> io::Result<()> {
    [BUILD_DIRECTORY, DAMAGED_DIRECTORY].into_iter().try_for_each(|name| remove_directory(data_directory, name))
}

/// First makes any rename out of it durable.
fn remove_directory(data_directory: &Path, name: &str) -> io::Result<()> {
    let path = data_directory.join(name);
    if path.is_dir() {
        sync_directory(data_directory)?;
        ignore_not_found(fs::remove_dir_all(path))?;
    }
    Ok(())
}

impl Store {
    /// Returns whether the store runs on an interim index, and so lists only what has arrived since the damage.
    pub fn is_rebuilding(&self) -> bool {
        self.volume().rebuild.is_some()
    }

    /// Makes the index an interim one from the next opening on, if it is small and lists no pack, as that of a new disk. The
    /// builder indexes many packs several times faster than [`Self::adopt_packs`]. Returns whether it did so.
    pub fn request_rebuild(&self) -> Result<bool> {
        let volume = self.volume();
        let spare_bytes = measure_available_bytes(&volume.directory.path);
        if volume.records.segments.find_end_address()? >= RebuildLimits::BACKGROUND.min_background_bytes
            || spare_bytes < MIN_SPARE_BYTES
            || self.read_index(|connection| Ok(connection.prepare("SELECT 1 FROM packs")?.exists([])?))?
        {
            return Ok(false);
        }
        let state =
            InterimState { is_salvage_complete: true, max_used_bytes: spare_bytes / 2, ..InterimState::default() };
        self.write_interim_state(state).map(|()| true)
    }

    /// Makes every builder of this opening fail soon.
    pub fn cancel_rebuild(&self) {
        self.volume().rebuild.iter().for_each(|rebuild| rebuild.is_cancelled.store(true, Ordering::Relaxed));
    }
}

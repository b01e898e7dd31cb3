//! Freeing cached records before their rows are deleted, on a disk that has no room for that commit.
//!
//! [`MARKER_FILE`] is durable before the first hole. A start that finds it reads every head, and deletes those rows.

use std::fs::File;
use std::io;
use std::path::Path;

use cairn_model::storage::get_allocated_bytes;
use rusqlite::Connection;
use rusqlite::config::DbConfig;

use crate::config::StoreConfig;
use crate::directory::{open_or_create, read_generation, remove_if_present, sync_directory};
use crate::error::{Result, StoreError, ignore_not_found};
use crate::index::LOG_FILE;
use crate::index::file::IndexFile;
use crate::index::migrations::needs_upgrade;
use crate::payload_store::PayloadStore;
use crate::record::{Location, Records};
use crate::upgrade::{estimate_required_bytes, list_evictable_records, measure_available_bytes, sum_payload_bytes};

/// Empty, so that it needs no block.
const MARKER_FILE: &str = "cache-freed";
/// What one attempt frees for a start, beyond the size of the log.
const START_BYTES: u64 = 1 << 20;

/// Returns whether the index may list cached records that have been freed.
pub fn has_freed_records(directory: &Path) -> io::Result<bool> {
    directory.join(MARKER_FILE).try_exists()
}

/// Call it once the deletion of their rows is durable.
pub fn forget_freed_records(directory: &Path) -> io::Result<()> {
    remove_if_present(&directory.join(MARKER_FILE))
}

/// Frees the records at `locations` until their payloads reach `max_bytes`. Returns the footprint of those that it freed.
pub fn free_records(directory: &Path, records: &Records, locations: &[Location], max_bytes: u64) -> Result<u64> {
    let (mut freed_bytes, mut footprint_bytes) = (0, 0);
    // The head proves that the addresses still belong to this record.
    for location in locations.iter().filter(|location| records.read_head(location).is_ok()) {
        if footprint_bytes == 0 {
            open_or_create(&directory.join(MARKER_FILE))?;
            sync_directory(directory)?;
        }
        records.segments.punch_hole(records.get_range(location))?;
        freed_bytes += u64::from(location.size_bytes);
        footprint_bytes += get_allocated_bytes(location.size_bytes);
        if freed_bytes >= max_bytes {
            break;
        }
    }
    if footprint_bytes > 0 {
        tracing::warn!(freed_bytes, "freed cached payloads to make room for the index");
        records.segments.sync_changes()?;
    }
    Ok(footprint_bytes)
}

/// Returns the cached records of a store that is not running, or fails if its index has lost commits.
pub fn list_cached_records(connection: &Connection, config: &StoreConfig) -> Result<Vec<Location>> {
    let generation: i64 = connection.query_row("SELECT generation FROM state", [], |row| row.get(0))?;
    if Some(generation) < read_generation(&config.directory) {
        return Err(StoreError::from_index_damage("it lacks commits, so its storage classes may be outdated"));
    }
    list_evictable_records(connection, config)
}

/// Frees cache for a start that has failed on a full disk, and returns whether it freed any. It needs no free block. It frees
/// nothing for a migration that the whole cache may not suffice for.
pub fn make_room_for_start(config: &StoreConfig, records: &Records, file: &IndexFile) -> Result<bool> {
    if config.get_profile().is_archive || file.is_empty()? {
        return Ok(false);
    }
    let mut log_bytes = 0;
    if let Some(log) = ignore_not_found(File::open(config.directory.join(LOG_FILE)))? {
        // A killed process may have left an unsynced commit that releases custody.
        log.sync_all()?;
        log_bytes = log.metadata()?.len();
    }
    let connection = file.open_writer()?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // In this mode, SQLite creates no file of shared memory.
    connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    let locations = list_cached_records(&connection, config)?;
    let mut min_bytes = 0;
    if needs_upgrade(&connection, config)? {
        min_bytes =
            estimate_required_bytes(&connection, config)?.saturating_sub(measure_available_bytes(&config.directory));
    }
    Ok(sum_payload_bytes(&locations) >= min_bytes
        && free_records(&config.directory, records, &locations, min_bytes.max(log_bytes + START_BYTES))? > 0)
}

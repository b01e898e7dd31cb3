//! Migrating the index of an earlier release. Until the migration is certain to finish, that release can still start.
//!
//! The transaction's pages go to SQLite's log first. The commit follows only if the disk also has room to copy them
//! into the index. The migration of release 0.1.0's index rewrites every row, so on a full disk it does without the log.

use std::io;
use std::path::Path;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::station_losses::{STATION_LOSSES_KEY, StoredLosses};
use rusqlite::Connection;

use crate::config::StoreConfig;
use crate::directory::{Directory, measure_file_system};
use crate::early_eviction::{free_records, list_cached_records};
use crate::error::{Result, StoreError};
use crate::index::INDEX_FILE;
use crate::index::file::IndexFile;
use crate::index::migrations::{migrate_schema, needs_only_small_migrations, needs_upgrade};
use crate::index::page_checksum::PAGE_BYTES;
use crate::index::read::{read_alias_set, read_entry};
use crate::index::row::visit_rows;
use crate::record::{Location, Records};
use crate::recovery::{Salvage, finish_rebuild};

/// For the identity files and the commit's last page.
const COMMIT_MARGIN_BYTES: u64 = 4 * PAGE_BYTES as u64;
/// For the tables that migrations create empty. Those since release 0.1.0 take 148 KiB in both the log and the index, to
/// which [`COMMIT_MARGIN_BYTES`] adds. Twice the size of that release's empty index has 80 KiB to spare.
const NEW_TABLE_BYTES: u64 = ((2 * 148 - 80) << 10) + COMMIT_MARGIN_BYTES;
/// The same for the tables of runs, which only an archive has.
const RUN_TABLE_BYTES: u64 = (2 * 20) << 10;
/// A migration without a log keeps the old and the new version of each page in memory.
const MAX_UNLOGGED_INDEX_BYTES: u64 = 256 << 20;
/// Bounds the size of one payload in a [`Salvage`], and of its rows in a rebuild until that has found its record.
const SALVAGED_PAYLOAD_BYTES: u64 = 128;

pub fn measure_available_bytes(directory: &Path) -> u64 {
    measure_file_system(directory).map_or(u64::MAX, |space| space.available_bytes)
}

pub fn read_index_bytes(connection: &Connection) -> Result<u64> {
    let page_count: u32 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    Ok(u64::from(page_count) * PAGE_BYTES as u64)
}

/// Returns an upper bound of the free space that a migration needs: it may rewrite every page, and add as many. From release
/// 0.3.0 on, only the blocks that have headers or summaries may change. Each takes its page and a new one in the log, and that in the index.
pub fn estimate_required_bytes(connection: &Connection, config: &StoreConfig) -> Result<u64> {
    let table_bytes = NEW_TABLE_BYTES + if config.get_profile().is_archive { RUN_TABLE_BYTES } else { 0 };
    let max_bytes = 2 * read_index_bytes(connection)? + table_bytes;
    if !needs_only_small_migrations(connection, config)? {
        return Ok(max_bytes);
    }
    let sql = "SELECT count(*) FROM (SELECT stream, sequence / 64 FROM headers UNION SELECT stream, block FROM header_blocks)";
    let block_count: u32 = connection.query_row(sql, [], |row| row.get(0))?;
    Ok(max_bytes.min(3 * PAGE_BYTES as u64 * u64::from(block_count) + table_bytes))
}

/// Returns the whole payloads in the cache class that cannot be at risk: other nodes' observations first, and then oldest
/// first. There are none while the manifest has a station's revocation that the node has yet to compare with its copies.
pub fn list_evictable_records(connection: &Connection, config: &StoreConfig) -> Result<Vec<Location>> {
    let mut locations = Vec::new();
    if config.get_profile().is_archive {
        return Ok(locations);
    }
    let losses: StoredLosses = read_entry(connection, STATION_LOSSES_KEY)?;
    let mut revoked = (0..).zip(&config.fleet.nodes).filter(|(_, it)| it.role == Role::Station && it.is_revoked);
    if let Some((_, station)) = revoked.find(|(index, _)| !losses.revoked.contains(index)) {
        tracing::warn!(
            station = station.name,
            "no cache can be freed for a start: it may hold the last copies of a revoked station's data"
        );
        return Ok(locations);
    }
    visit_rows(connection, "WHERE chunks IS NULL ORDER BY arrival", [], |row| locations.push(row.location))?;
    let held = AliasSet::from_iter(locations.iter().map(|location| location.alias));
    let cache = held.difference(&read_alias_set(connection, "custody")?);
    let evictable = losses.filter_evictable(&cache).map_err(StoreError::from_index_damage)?;
    locations.retain(|location| evictable.contains(location.alias));
    locations.sort_by_key(|location| location.alias.stream.source() == config.node);
    Ok(locations)
}

pub fn sum_payload_bytes(locations: &[Location]) -> u64 {
    locations.iter().map(|location| u64::from(location.size_bytes)).sum()
}

/// Does nothing to a new or current index. With `may_evict`, it first frees cached records if that gives enough room.
pub fn upgrade_index(
    config: &StoreConfig,
    directory: &Directory,
    records: &Records,
    file: &IndexFile,
    may_evict: bool,
) -> Result<()> {
    if file.is_empty()? {
        return Ok(());
    }
    let connection = file.open_writer()?;
    // Closing would delete the log, whose blocks a start on a full disk reuses.
    connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    if !needs_upgrade(&connection, config)? {
        return Ok(());
    }
    connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
    let cache_kib = config.index_cache_bytes >> 10;
    connection.execute_batch(&format!(
        "PRAGMA synchronous = FULL; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -{cache_kib};
         PRAGMA wal_checkpoint(TRUNCATE);"
    ))?;
    let required_bytes = estimate_required_bytes(&connection, config)?;
    let available_bytes = measure_available_bytes(&config.directory);
    let has_evicted = may_evict
        && available_bytes < required_bytes
        && evict_cache(&connection, config, records, required_bytes - available_bytes)?;
    tracing::info!(required_bytes, available_bytes, has_evicted, "migrating the index");
    let prepare_commit = || {
        connection.cache_flush()?;
        check_room_for_commit(config, read_index_bytes(&connection)?, COMMIT_MARGIN_BYTES)?;
        // Release 0.1.0 ignores the schema's version, so only the identity's format keeps it from a migrated index.
        directory.write_identity()
    };
    let mut result = migrate_schema(&connection, config, records, prepare_commit);
    if may_evict
        && result.as_ref().is_err_and(StoreError::is_storage_full)
        && !file.has_checksums()
        && read_index_bytes(&connection)? <= MAX_UNLOGGED_INDEX_BYTES
    {
        result = migrate_without_log(&connection, config, directory, records, file);
    }
    match result {
        Err(error) if error.is_storage_full() => {
            let cause = format!(
                "upgrading the index needs up to {required_bytes} free bytes, and the disk has {available_bytes}; \
                 free some space, or start the previous release, which can still open the directory"
            );
            Err(io::Error::new(io::ErrorKind::StorageFull, cause).into())
        }
        result => result,
    }
}

/// Fails unless the disk has room for the index's file to grow to `index_bytes`, and for `margin_bytes`.
fn check_room_for_commit(config: &StoreConfig, index_bytes: u64, margin_bytes: u64) -> Result<()> {
    let file_bytes = config.directory.join(INDEX_FILE).metadata()?.len();
    let growth_bytes = index_bytes.saturating_sub(file_bytes);
    if measure_available_bytes(&config.directory) < growth_bytes + margin_bytes {
        return Err(io::Error::from(io::ErrorKind::StorageFull).into());
    }
    Ok(())
}

/// Keeps the transaction in memory until its size is known, and then overwrites the index. A crash during that leaves
/// the salvage, from which the next start rebuilds the index.
fn migrate_without_log(
    connection: &Connection,
    config: &StoreConfig,
    directory: &Directory,
    records: &Records,
    file: &IndexFile,
) -> Result<()> {
    let sql = "SELECT count(*), (SELECT ifnull(sum(length(key) + length(value)), 0) FROM entries) FROM payloads";
    let (payload_count, entry_bytes): (u32, u32) = connection.query_row(sql, [], |row| row.try_into())?;
    let salvage_bytes = u64::from(payload_count) * SALVAGED_PAYLOAD_BYTES + u64::from(entry_bytes);
    let prepare_commit = || {
        // Every release sets `auto_vacuum`, so the commit writes no free page.
        let free_page_count: u32 = connection.pragma_query_value(None, "freelist_count", |row| row.get(0))?;
        let index_bytes = read_index_bytes(connection)? - u64::from(free_page_count) * PAGE_BYTES as u64;
        // The start needs a log too.
        check_room_for_commit(config, index_bytes, salvage_bytes + NEW_TABLE_BYTES)?;
        // The identity comes first, because release 0.1.0 would ignore a salvage, and so make it outdated.
        directory.write_identity()?;
        Salvage::prepare(directory, file, records, false).map(drop)
    };
    tracing::info!("migrating the index without a log");
    connection.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA cache_spill = OFF")?;
    let result = migrate_schema(connection, config, records, prepare_commit);
    let mode_result = connection.execute_batch("PRAGMA journal_mode = WAL");
    result?;
    mode_result?;
    Ok(finish_rebuild(&config.directory)?)
}

/// Frees cached records of at least `missing_bytes`, or none if there are too few. Returns whether it freed them.
fn evict_cache(connection: &Connection, config: &StoreConfig, records: &Records, missing_bytes: u64) -> Result<bool> {
    let locations = list_cached_records(connection, config)?;
    Ok(sum_payload_bytes(&locations) >= missing_bytes
        && free_records(&config.directory, records, &locations, missing_bytes)? > 0)
}

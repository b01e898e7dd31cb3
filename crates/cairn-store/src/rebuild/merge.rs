//! Replacing the interim index by the new one, at an opening of the store.
//!
//! One transaction copies the interim index into the new one, which a rename then puts in its place. To the state machine,
//! the result is the interim index with more payloads, as after an adoption of packs.

use std::fs;

use cairn_model::alias::{Alias, StreamId};
use cairn_model::storage::get_allocated_bytes;
use prost::Message as _;

use super::BUILD_DIRECTORY;
use super::state::{INTERIM_ENTRY_KEY, InterimState, read_unexamined_state};
use crate::config::{DurableStep, StoreConfig};
use crate::directory::sync_directory;
use crate::error::{Result, StoreError};
use crate::index::INDEX_FILE;
use crate::index::corrections::delete_successor;
use crate::index::file::{IndexFile, reload_index_files};
use crate::index::row::find_row;
use crate::index::write::{Durability, Index, IndexChange, IndexState};
use crate::record::{Location, Records};

/// The tables that are not simply replaced by those of the interim index: the builder fills them, a trigger does, or they
/// describe only the interim index. Its listing cursors must expire with `epochs`, because they would skip the older rows.
const MERGED_TABLES: &str =
    "'payloads', 'tiles', 'successors', 'corrections', 'alias_words', 'live_streams', 'entries', 'state',
    'archive_state', 'packs', 'packed_copies', 'spare_copies', 'unverified_words', 'retired_total', 'sqlite_sequence',
    'summaries', 'epochs', 'tile_runs', 'run_pages', 'unsealed_rows'";

/// `interim` has just been recovered. The new index is used at most once, so a failure or a crash costs another build.
pub fn merge_interim_index(
    config: &StoreConfig,
    mut interim: Index,
    state: InterimState,
    records: &Records,
) -> Result<()> {
    let state = InterimState { is_built: false, merge_count: state.merge_count + 1, ..state };
    interim.commit_change(Durability::Synced, |change| {
        change.set_entry(INTERIM_ENTRY_KEY, Some(&state.encode_to_vec()))
    })?;
    let (directory, interim_state) = (config.directory.join(BUILD_DIRECTORY), interim.state);
    interim.close_without_log()?;
    reload_index_files(&directory)?;
    let file = IndexFile::with_checksums(&directory);
    // A copy of the data directory may lack the file, or have that of another rebuild.
    if read_unexamined_state(&file.open_reader()?)?.is_none_or(|built| built.end_address != state.end_address) {
        return Err(StoreError::from_index_damage("the new index is unfinished"));
    }
    let mut index = Index::open(&StoreConfig { directory, ..config.clone() }, &file, records)?;
    let path = std::path::absolute(config.directory.join(INDEX_FILE))?.into_os_string().into_encoded_bytes();
    index.connection.execute("ATTACH CAST(? AS TEXT) AS interim", [path])?;
    index.commit_change(Durability::Synced, |change| copy_interim_tables(change, interim_state))?;
    index.connection.execute_batch("DETACH interim")?;
    index.close_without_log()
}

/// Follows a successful [`merge_interim_index`], after which neither index has a commit in its log.
pub fn install_merged_index(config: &StoreConfig, file: &IndexFile) -> Result<()> {
    file.remove_log()?;
    sync_directory(&config.directory)?;
    (config.fault_injector)(DurableStep::ReplaceIndex)?;
    fs::rename(config.directory.join(BUILD_DIRECTORY).join(INDEX_FILE), config.directory.join(INDEX_FILE))?;
    (config.fault_injector)(DurableStep::SyncDirectory)?;
    Ok(sync_directory(&config.directory)?)
}

fn copy_interim_tables(change: &mut IndexChange, interim_state: IndexState) -> Result<()> {
    let connection = change.connection;
    if connection.prepare("SELECT 1 FROM interim.packs")?.exists([])? {
        return Err(StoreError::from_index_damage("the interim index lists packs"));
    }
    let sql = format!("SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT IN ({MERGED_TABLES})");
    for name in connection.prepare(&sql)?.query_map([], |row| row.get(0))?.collect::<Result<Vec<String>, _>>()? {
        connection.execute_batch(&format!("DELETE FROM {name}; INSERT INTO {name} SELECT * FROM interim.{name}"))?;
    }
    change.state =
        IndexState { footprint_bytes: change.state.footprint_bytes + interim_state.footprint_bytes, ..interim_state };
    connection.execute_batch("CREATE TEMP TABLE duplicates (arrival INTEGER PRIMARY KEY)")?;
    let replaced_arrivals = resolve_duplicates(change)?;
    for name in ["payloads", "tiles", "successors", "corrections"] {
        connection.execute_batch(&format!(
            "INSERT INTO {name} SELECT * FROM interim.{name} WHERE arrival NOT IN duplicates"
        ))?;
    }
    // The mark of a correction stays until another row has it.
    replaced_arrivals.into_iter().try_for_each(|arrival| delete_successor(connection, arrival))?;
    connection.execute("INSERT INTO entries SELECT * FROM interim.entries WHERE key != ?", [INTERIM_ENTRY_KEY])?;
    Ok(connection.execute_batch(
        "INSERT INTO alias_words SELECT * FROM interim.alias_words WHERE true
             ON CONFLICT DO UPDATE SET stored = stored | excluded.stored, custody = custody | excluded.custody;
         INSERT OR IGNORE INTO live_streams SELECT * FROM interim.live_streams;
         DELETE FROM sqlite_sequence WHERE name = 'retired_streams';
         INSERT INTO sqlite_sequence SELECT * FROM interim.sqlite_sequence WHERE name = 'retired_streams';
         UPDATE archive_state SET (location, claim_id, is_synchronized) = (
             SELECT location, claim_id, archive_state.is_synchronized AND claim_id IS archive_state.claim_id
             FROM interim.archive_state AS bound);",
    )?)
}

/// Keeps one row of each alias that both indexes have. Lists those of the interim index that go in `duplicates`, and
/// returns the arrival numbers of the others that go.
fn resolve_duplicates(change: &mut IndexChange) -> Result<Vec<i64>> {
    let (connection, mut replaced_arrivals) = (change.connection, Vec::new());
    let sql = "SELECT new.arrival, stream, sequence, new.address, new.envelope_bytes, new.size_bytes,
                      new.chunks IS NULL AND new.id_prefix = old.id_prefix
               FROM interim.payloads AS new CROSS JOIN main.payloads AS old USING (stream, sequence)";
    let decode_row = |row: &rusqlite::Row| {
        let (arrival, stream, sequence, address, envelope_bytes, size_bytes, is_whole_copy): (
            i64,
            i64,
            _,
            i64,
            _,
            _,
            bool,
        ) = row.try_into()?;
        let alias = Alias { stream: StreamId(stream.cast_unsigned()), sequence };
        Ok((arrival, Location { alias, address: address.cast_unsigned(), envelope_bytes, size_bytes }, is_whole_copy))
    };
    let duplicates = connection.prepare(sql)?.query_map([], decode_row)?.collect::<Result<Vec<_>, _>>()?;
    for (arrival, location, is_whole_copy) in duplicates {
        match find_row(connection, location.alias)? {
            // The station may have signed for its new copy, and the builder need not have read the old one. The check of a
            // pack finds its record again.
            Some(row) if is_whole_copy => {
                change.delete_payload(&row)?;
                change.insert_tombstone(&row.location)?;
                replaced_arrivals.push(row.arrival);
            }
            _ => {
                connection.prepare_cached("INSERT INTO duplicates VALUES (?)")?.execute([arrival])?;
                change.insert_tombstone(&location)?;
                change.state.footprint_bytes -= get_allocated_bytes(location.size_bytes);
            }
        }
    }
    Ok(replaced_arrivals)
}

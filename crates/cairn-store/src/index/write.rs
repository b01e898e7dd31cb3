//! The index's one writing connection.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::item::Item;
use cairn_model::storage::{StorageClass, StorageProfile, get_allocated_bytes};
use cairn_model::value::ValueModel;
use roaring::RoaringBitmap;
use rusqlite::{Connection, OptionalExtension, Params, TransactionBehavior, params};

use super::LOG_FILE;
use super::correction_zones::add_predecessor_zones;
use super::damage::delete_loss;
use super::file::IndexFile;
use super::header_blocks::index_known_kinds;
use super::migrations::migrate_schema;
use super::row::PayloadRow;
use super::runs::record_deletion;
use super::tiles::{Holding, SpatialRows, decode_keys, delete_spatial_rows};
use super::vfs::{keep_log_files, reserve_trailers};
use crate::config::{DurableStep, FaultInjector, StoreConfig};
use crate::directory::is_nearly_full;
use crate::error::{Result, StoreError};
use crate::packs::{FIRST_PACKED_ADDRESS, add_packed_totals, record_packed_removal, request_other_copies};
use crate::record::{Location, Records};

/// A longer envelope would overflow the index's share of the footprint, and is read from its record.
pub const MAX_INLINE_ENVELOPE_BYTES: usize = 384;
const PAGE_BYTES: u64 = 4096;
const MAX_CHECKPOINT_BYTES: u64 = 64 << 20;
/// Bounds the records that recovery has to verify and adopt after a power loss.
const MAX_UNSYNCED_FOOTPRINT_BYTES: u64 = 64 << 20;
/// Exceeds the generations that unsynced commits can consume.
const GENERATION_GAP: i64 = 1 << 20;
/// A listing cursor expires after this many starts.
const MAX_EPOCH_COUNT: i64 = 1000;
/// How long a forced checkpoint waits for readers.
const BUSY_TIMEOUT: Duration = Duration::from_millis(500);

/// The row of the `state` table.
#[derive(Clone, Copy)]
pub struct IndexState {
    pub generation: i64,
    /// Of whole and partial payloads.
    pub footprint_bytes: u64,
    /// Every record below this address is in the index.
    pub recovery_address: u64,
    pub scrub_cursor: i64,
    /// [`add_predecessor_zones`] has covered the rows up to this arrival number. It is not stored.
    pub last_zoned_arrival: i64,
    /// That of the manifest at the last write of headers, or 0. It is not stored.
    pub kind_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    Synced,
    /// The change only adds whole, synced records. Recovery would adopt them, so the commit needs no sync of its own.
    Recoverable,
}

pub struct Index {
    pub connection: Connection,
    pub state: IndexState,
    /// As of the last synced commit.
    pub synced_state: IndexState,
    /// No commit has succeeded since the start, or since one failed.
    is_sync_due: bool,
    pub profile: StorageProfile,
    log_path: PathBuf,
    max_log_bytes: u64,
    fault_injector: FaultInjector,
    commit_listener: Arc<dyn Fn() + Send + Sync>,
}

impl Index {
    /// Opens the index, creates it if it is missing or empty, and migrates it to the latest schema.
    pub fn open(config: &StoreConfig, file: &IndexFile, records: &Records) -> Result<Self> {
        let connection = file.open_writer()?;
        let checkpoint_bytes = config.get_reserve_share_bytes().clamp(PAGE_BYTES, MAX_CHECKPOINT_BYTES);
        let is_new = connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? == 0;
        if is_new {
            reserve_trailers(&connection);
            connection.pragma_update(None, "auto_vacuum", "FULL")?;
        }
        connection.execute_batch(&format!(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA temp_store = MEMORY;
             PRAGMA cache_size = -{cache_kib}; PRAGMA wal_autocheckpoint = {checkpoint_pages};
             PRAGMA journal_size_limit = {kept_log_bytes};",
            cache_kib = config.index_cache_bytes >> 10,
            checkpoint_pages = checkpoint_bytes / PAGE_BYTES,
            kept_log_bytes = checkpoint_bytes * 3 / 2,
        ))?;
        // With `journal_size_limit`, closing still empties the log.
        keep_log_files(&connection);
        // After a checkpoint, commits overwrite the log from its start, and so need no new blocks.
        let is_disk_full = is_nearly_full(&config.directory);
        let reuse_log =
            || if is_disk_full { connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)") } else { Ok(()) };
        reuse_log()?;
        migrate_schema(&connection, config, records, || Ok(()))?;
        index_known_kinds(&connection, &config.fleet)?;
        // Release 0.3.0 has not listed them. A disk that takes no write must not prevent the start.
        let is_zoned = add_predecessor_zones(&connection, 0, config.fleet.model.resolution)
            .inspect_err(
                |error| tracing::warn!(%error, "cannot list distant corrections in the zones of their predecessors"),
            )
            .is_ok();
        reuse_log()?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.set_prepared_statement_cache_capacity(64);
        let state = connection.query_row("SELECT * FROM state", [], |row| {
            let (generation, footprint_bytes, recovery_address, scrub_cursor): (_, i64, i64, _) = row.try_into()?;
            let (footprint_bytes, recovery_address) = (footprint_bytes as u64, recovery_address as u64);
            let last_zoned_arrival = if is_zoned { generation } else { 0 };
            Ok(IndexState {
                generation,
                footprint_bytes,
                recovery_address,
                scrub_cursor,
                last_zoned_arrival,
                kind_count: 0,
            })
        })?;
        Ok(Self {
            connection,
            state,
            synced_state: state,
            is_sync_due: true,
            profile: config.get_profile(),
            log_path: config.directory.join(LOG_FILE),
            max_log_bytes: 2 * checkpoint_bytes,
            fault_injector: config.fault_injector.clone(),
            commit_listener: config.commit_listener.clone(),
        })
    }

    /// Raises arrival numbers to the wall clock in microseconds, so that listing cursors stay valid after a rollback.
    pub fn advance_generation_to_clock(&mut self) {
        let now_us = UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as i64);
        self.state.generation = (self.state.generation + GENERATION_GAP).max(now_us);
    }

    /// Runs `change` in a transaction. After an error, a crash may still reveal the transaction as committed, until a
    /// later one succeeds.
    pub fn commit_change<T>(
        &mut self,
        durability: Durability,
        change: impl FnOnce(&mut IndexChange) -> Result<T>,
    ) -> Result<T> {
        let is_synced = durability == Durability::Synced || self.must_sync()?;
        self.is_sync_due = true;
        self.connection.pragma_update(None, "synchronous", if is_synced { "FULL" } else { "NORMAL" })?;
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let mut index_change = IndexChange { connection: &transaction, state: self.state, profile: self.profile };
        let output = change(&mut index_change)?;
        let state = IndexState { generation: index_change.state.generation + 1, ..index_change.state };
        index_change.execute(
            "UPDATE state SET generation = ?, footprint_bytes = ?, recovery_address = ?, scrub_cursor = ?",
            [state.generation, state.footprint_bytes as i64, state.recovery_address as i64, state.scrub_cursor],
        )?;
        (self.fault_injector)(DurableStep::CommitIndex { is_synced })?;
        transaction.commit()?;
        (self.commit_listener)();
        (self.state, self.is_sync_due) = (state, false);
        if is_synced {
            self.synced_state = state;
        }
        Ok(output)
    }

    fn must_sync(&self) -> Result<bool> {
        Ok(self.is_sync_due
            || self.state.footprint_bytes > self.synced_state.footprint_bytes + MAX_UNSYNCED_FOOTPRINT_BYTES
            // A tombstone that survived would keep recovery from adopting a new record at its address.
            || self.connection.prepare_cached("SELECT 1 FROM tombstones")?.exists([])?)
    }

    /// Lets the next commits overwrite the log from its start, so that they need no new blocks.
    pub fn restart_log(&self) -> Result<()> {
        Ok(self.connection.execute_batch("PRAGMA wal_checkpoint(RESTART)")?)
    }

    /// Succeeds only if the database file then has every commit, durably.
    pub fn close_without_log(self) -> Result<()> {
        self.connection.pragma_update(None, "synchronous", "FULL")?;
        if self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))? {
            return Err(std::io::Error::other("another process is reading the index").into());
        }
        Ok(self.connection.close().map_err(|(_, error)| error)?)
    }

    /// Empties the log if overlapping readers or a large transaction have let it outgrow its share of the quota.
    pub fn limit_log(&self) -> Result<()> {
        if self.log_path.metadata()?.len() > self.max_log_bytes {
            self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        Ok(())
    }
}

/// An open transaction.
pub struct IndexChange<'a> {
    pub connection: &'a Connection,
    pub state: IndexState,
    pub profile: StorageProfile,
}

/// Returns the key in `alias_words` of `alias`, and its bit there.
pub fn locate_bit(alias: Alias) -> (i64, u32, i64) {
    (alias.stream.0 as i64, alias.sequence / 64, 1 << (alias.sequence % 64))
}

pub fn split_into_words(aliases: &AliasSet) -> impl Iterator<Item = (i64, u32, i64)> {
    aliases.iter_streams().flat_map(|(stream, sequences)| {
        sequences.iter_words().map(move |(word, bits)| (stream.0.cast_signed(), word, bits.cast_signed()))
    })
}

/// Writes only the table `payloads`. A partial payload has no `spatial_rows`.
pub fn insert_payload_row(
    connection: &Connection,
    row: &PayloadRow,
    envelope: &Envelope,
    spatial_rows: Option<&SpatialRows>,
) -> Result<()> {
    let (location, metadata, mut chunk_bytes) = (&row.location, &envelope.header().metadata, None);
    if let Some(chunks) = &row.chunks {
        chunks.serialize_into(chunk_bytes.insert(Vec::new()))?;
    }
    let sql = "INSERT INTO payloads VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    connection.prepare_cached(sql)?.execute(params![
        row.arrival,
        location.alias.stream.0 as i64,
        location.alias.sequence,
        location.address as i64,
        location.envelope_bytes,
        location.size_bytes,
        row.id_prefix as i64,
        row.compute_checksum(),
        metadata.captured_at,
        metadata.position.lat_e7,
        metadata.position.lon_e7,
        metadata.kind,
        spatial_rows.and_then(SpatialRows::get_first_key),
        spatial_rows.map_or_else(Vec::new, SpatialRows::encode_keys),
        chunk_bytes,
        row.inline_envelope.as_deref(),
    ])?;
    Ok(())
}

impl IndexChange<'_> {
    fn execute(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }

    /// Adds a row for the record at `address`; `chunks` is `None` if it is whole. A new alias starts as cache.
    pub fn insert_row(
        &mut self,
        envelope: &Envelope,
        item: &Item,
        address: u64,
        mut chunks: Option<RoaringBitmap>,
        model: &ValueModel,
    ) -> Result<()> {
        self.state.generation += 1;
        self.state.footprint_bytes += get_allocated_bytes(item.size_bytes);
        chunks.iter_mut().for_each(|chunks| _ = chunks.optimize());
        let (arrival, row) = (self.state.generation, PayloadRow::new(self.state.generation, envelope, address, chunks));
        // A station's query lists few of the rows that it scans, so longer rows would only slow it.
        let spatial_rows =
            row.is_whole().then(|| SpatialRows::new(item, envelope, model.resolution, self.profile.copies_headers));
        insert_payload_row(self.connection, &row, envelope, spatial_rows.as_ref())?;
        if let Some(spatial_rows) = spatial_rows {
            spatial_rows.insert(self.connection, self.profile, Holding::Payload, arrival)?;
        }
        if self.profile.has_sole_copies && row.is_whole() {
            delete_loss(self.connection, item.alias)?;
        }
        self.mark_stream_changed(item.alias.stream)?;
        self.execute(
            "INSERT INTO alias_words VALUES (?1, ?2, ?3, 0) ON CONFLICT DO UPDATE SET stored = stored | ?3",
            locate_bit(item.alias),
        )
    }

    fn mark_stream_changed(&self, stream: StreamId) -> Result<()> {
        if self.profile.is_archive { super::streams::mark_live(self.connection, stream) } else { Ok(()) }
    }

    /// Removes `row` and keeps its alias's class, for a row that is about to be replaced.
    pub fn remove_row(&mut self, row: &PayloadRow) -> Result<()> {
        self.state.footprint_bytes -= get_allocated_bytes(row.location.size_bytes);
        let mut statement =
            self.connection.prepare_cached("SELECT captured_at, all_tiles FROM payloads WHERE arrival = ?")?;
        let (captured_at, all_tiles): (_, Vec<u8>) = statement.query_row([row.arrival], |row| row.try_into())?;
        delete_spatial_rows(self.connection, Holding::Payload, row.arrival, captured_at, &all_tiles)?;
        if self.profile.is_archive {
            decode_keys(&all_tiles).try_for_each(|key| record_deletion(self.connection, key, captured_at))?;
        }
        self.execute("DELETE FROM payloads WHERE arrival = ?", [row.arrival])
    }

    /// Removes `row` and its alias. The caller decides what becomes of its record.
    pub fn delete_payload(&mut self, row: &PayloadRow) -> Result<()> {
        self.remove_row(row)?;
        if row.is_packed() {
            add_packed_totals(self.connection, -1, -get_allocated_bytes(row.location.size_bytes).cast_signed())?;
            record_packed_removal(self.connection, &row.location)?;
        }
        if self.profile.is_archive {
            request_other_copies(self.connection, row)?;
        }
        self.mark_stream_changed(row.location.alias.stream)?;
        let (stream, word, bit) = locate_bit(row.location.alias);
        self.execute(
            "UPDATE alias_words SET stored = stored & ~?3, custody = custody & ~?3 WHERE stream = ?1 AND word = ?2",
            (stream, word, bit),
        )?;
        self.execute("DELETE FROM alias_words WHERE stream = ? AND word = ? AND stored = 0", (stream, word))?;
        Ok(())
    }

    /// Keeps recovery from adopting the deleted record at `location`, until its hole is durable.
    pub fn insert_tombstone(&self, location: &Location) -> Result<()> {
        if location.address >= FIRST_PACKED_ADDRESS {
            return Ok(());
        }
        self.set_entry(&encode_corrupt_key(location.address), None)?;
        let addresses = [location.address, location.get_end_address()];
        self.execute("INSERT OR REPLACE INTO tombstones VALUES (?, ?)", addresses.map(u64::cast_signed))
    }

    /// As [`Self::insert_tombstone`], for a record that has failed its verification. An operator may restore its bytes, so
    /// recovery adopts it if it is intact.
    pub fn insert_corrupt_tombstone(&self, location: &Location) -> Result<()> {
        self.insert_tombstone(location)?;
        self.set_entry(&encode_corrupt_key(location.address), (location.address < FIRST_PACKED_ADDRESS).then_some(&[]))
    }

    /// Returns whether the record at `address` was deleted although it may have been intact.
    pub fn is_record_deleted(&self, address: u64) -> Result<bool> {
        let sql = "SELECT 1 FROM tombstones WHERE address = ? AND NOT EXISTS (SELECT 1 FROM entries WHERE key = ?)";
        Ok(self.connection.prepare_cached(sql)?.exists((address.cast_signed(), encode_corrupt_key(address)))?)
    }

    /// Notes that the store was opened, for the listing cursors that it issues from now on.
    pub fn start_epoch(&self) -> Result<()> {
        self.execute(
            "DELETE FROM epochs WHERE first_arrival <= (SELECT first_arrival FROM epochs ORDER BY 1 DESC LIMIT 1 OFFSET ?)",
            [MAX_EPOCH_COUNT - 1],
        )?;
        // The row still has the generation that the disk had reached, so a cursor from beyond a rollback is not valid.
        self.execute("INSERT INTO epochs SELECT generation + 1, ? FROM state", [rand::random::<i64>()])
    }

    /// All earlier holes must be synced before the commit.
    pub fn clear_tombstones(&self) -> Result<()> {
        self.execute("DELETE FROM entries WHERE key BETWEEN ? AND ?", [0, u64::MAX].map(encode_corrupt_key))?;
        self.execute("DELETE FROM tombstones WHERE true", [])
    }

    pub fn set_class(&self, aliases: &AliasSet, class: StorageClass) -> Result<()> {
        let sql = match class {
            StorageClass::Cache => "UPDATE alias_words SET custody = custody & ~?3 WHERE stream = ?1 AND word = ?2",
            StorageClass::Custody => {
                "UPDATE alias_words SET custody = custody | (stored & ?3) WHERE stream = ?1 AND word = ?2"
            }
        };
        split_into_words(aliases).try_for_each(|word| self.execute(sql, word))
    }

    /// Returns one of `aliases` that is in custody.
    pub fn find_in_custody(&self, aliases: &AliasSet) -> Result<Option<Alias>> {
        let sql = "SELECT custody & ?3 FROM alias_words WHERE stream = ?1 AND word = ?2 AND custody & ?3";
        let mut statement = self.connection.prepare_cached(sql)?;
        for (stream, word, bits) in split_into_words(aliases) {
            if let Some(bits) = statement.query_row((stream, word, bits), |row| row.get::<_, i64>(0)).optional()? {
                return Ok(Some(Alias {
                    stream: StreamId(stream as u64),
                    sequence: word * 64 + bits.trailing_zeros(),
                }));
            }
        }
        Ok(None)
    }

    /// `None` deletes the key.
    pub fn set_entry(&self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        match value {
            Some(value) => {
                self.execute("INSERT INTO entries VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2", [key, value])
            }
            None => self.execute("DELETE FROM entries WHERE key = ?", [key]),
        }
    }

    /// Runs `change`, and undoes it if it returns a refusal.
    pub fn undo_if_refused(&self, change: impl FnOnce() -> Result<Option<StoreError>>) -> Result<Option<StoreError>> {
        self.execute("SAVEPOINT change", [])?;
        let refusal = change()?;
        if refusal.is_some() {
            self.execute("ROLLBACK TO change", [])?;
        }
        self.execute("RELEASE change", [])?;
        Ok(refusal)
    }
}

/// Returns the key of the empty entry that marks the tombstone at `address` as that of a corrupt record.
fn encode_corrupt_key(address: u64) -> Vec<u8> {
    [&b"\0corrupt"[..], &address.to_be_bytes()].concat()
}

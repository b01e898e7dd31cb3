//! Filling a new index in bulk. Its tables come out as [`IndexChange::insert_row`] would leave them.
//!
//! The file has no journal, because a failed build starts again. Rows of `payloads` are appended in order of arrival. The two
//! B-trees with random keys, `tiles` and `payloads_by_id`, are sorted first, so that each of their pages is written once.

use std::path::Path;

use cairn_model::alias::AliasSet;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::observation::Metadata;
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use rusqlite::{Connection, ToSql};

use super::sorter::{SortKey, Sorter};
use crate::config::StoreConfig;
use crate::error::Result;
use crate::index::file::IndexFile;
use crate::index::row::PayloadRow;
use crate::index::streams::mark_live;
use crate::index::summaries::{WINDOW_ARRIVAL_COUNT, WindowSummaries};
use crate::index::tiles::SpatialRows;
use crate::index::write::{Index, IndexChange, insert_payload_row, split_into_words};
use crate::record::{Location, Records};

const CACHE_BYTES: u64 = 128 << 20;
const MAX_SORTED_BATCH_BYTES: usize = 64 << 20;
/// Each commit syncs the file, so that its dirty pages delay no sync of the node for long.
const COMMIT_ROW_COUNT: usize = 1 << 18;
/// Within one statement, SQLite appends to a B-tree without searching it from its root.
const STATEMENT_ROW_COUNT: usize = 256;
const ID_INDEX: &str = "payloads_by_id";

/// A whole payload whose spatial rows have been computed. That takes longer than inserting them, and any thread can do it.
pub struct PreparedRow {
    pub envelope: Envelope,
    /// In the segments, or in the record's pack.
    pub location: Location,
    pub class: StorageClass,
    spatial_rows: SpatialRows,
}

impl PreparedRow {
    pub fn new(envelope: Envelope, address: u64, class: StorageClass, fleet: &Fleet) -> Self {
        let spatial_rows = SpatialRows::new(&envelope.to_item(fleet), &envelope, fleet.model.resolution, false);
        Self { location: Location::new(&envelope, address), envelope, class, spatial_rows }
    }
}

fn commit_if_due(connection: &Connection, inserted_count: usize) -> Result<()> {
    if inserted_count.is_multiple_of(COMMIT_ROW_COUNT) {
        connection.execute_batch("COMMIT; BEGIN")?;
    }
    Ok(())
}

/// Fills the empty `table`, whose columns are the first `column_count` of a key and its value. `visit_key` sees each key.
fn insert_sorted_rows(
    connection: &Connection,
    (table, column_count): (&str, usize),
    sorter: Sorter,
    mut visit_key: impl FnMut(&SortKey) -> Result<()>,
) -> Result<()> {
    let prepare_statement = |row_count| {
        let row = format!("({})", vec!["?"; column_count].join(", "));
        connection.prepare(&format!("INSERT INTO {table} VALUES {}", vec![row; row_count].join(", ")))
    };
    let (mut statement, mut inserted_count) = (prepare_statement(STATEMENT_ROW_COUNT)?, 0);
    sorter.visit_rows(STATEMENT_ROW_COUNT, |rows| {
        if rows.len() < STATEMENT_ROW_COUNT {
            statement = prepare_statement(rows.len())?;
        }
        for (row_index, (key, value)) in rows.iter().enumerate() {
            visit_key(key)?;
            let columns: [&dyn ToSql; 4] = [&key[0], &key[1], &key[2], &&value[..]];
            for (index, column) in (row_index * column_count + 1..).zip(&columns[..column_count]) {
                statement.raw_bind_parameter(index, column)?;
            }
        }
        inserted_count += statement.raw_execute()?;
        commit_if_due(connection, inserted_count)
    })
}

pub struct Loader {
    /// Inside a transaction. Its arrival numbers start at 1, below those of any index that has been opened for a node.
    pub index: Index,
    pub stored: AliasSet,
    custody: AliasSet,
    summaries: WindowSummaries,
    tile_sorter: Sorter,
    id_sorter: Sorter,
    id_index_sql: String,
    /// The statements that create the triggers on `payloads`, which need its index by id.
    trigger_sql: String,
}

impl Loader {
    /// Creates an index in the empty `directory`.
    pub fn create(config: &StoreConfig, directory: &Path, records: &Records) -> Result<Self> {
        let config = StoreConfig { directory: directory.into(), index_cache_bytes: CACHE_BYTES, ..config.clone() };
        let index = Index::open(&config, &IndexFile::with_checksums(directory), records)?;
        let select_text = |sql: &str| index.connection.query_row(sql, [], |row| row.get::<_, String>(0));
        let triggers = "FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = 'payloads'";
        let id_index_sql = select_text(&format!("SELECT sql FROM sqlite_schema WHERE name = '{ID_INDEX}'"))?;
        let trigger_sql = select_text(&format!("SELECT group_concat(sql, ';') {triggers}"))?;
        let drop_sql = select_text(&format!("SELECT group_concat('DROP TRIGGER ' || name, ';') {triggers}"))?;
        index.connection.execute_batch(&format!(
            "PRAGMA journal_mode = OFF; PRAGMA locking_mode = EXCLUSIVE; {drop_sql}; DROP INDEX {ID_INDEX};
             CREATE TABLE {ID_INDEX} (id_prefix INTEGER, arrival INTEGER, PRIMARY KEY (id_prefix, arrival)) WITHOUT ROWID;
             BEGIN"
        ))?;
        Ok(Self {
            index,
            stored: AliasSet::new(),
            custody: AliasSet::new(),
            summaries: WindowSummaries::default(),
            tile_sorter: Sorter::create(directory, MAX_SORTED_BATCH_BYTES)?,
            id_sorter: Sorter::create(directory, MAX_SORTED_BATCH_BYTES)?,
            id_index_sql,
            trigger_sql,
        })
    }

    /// Adds the record at `address` of the index's address space. Returns false if its alias has a row already.
    pub fn add_row(&mut self, prepared: &PreparedRow, address: u64) -> Result<bool> {
        let PreparedRow { envelope, location, class, spatial_rows } = prepared;
        if *class == StorageClass::Custody {
            self.custody.insert(location.alias);
        }
        if !self.stored.insert(location.alias) {
            return Ok(false);
        }
        let Index { connection, state, .. } = &mut self.index;
        state.generation += 1;
        state.footprint_bytes += get_allocated_bytes(location.size_bytes);
        let (arrival, row) = (state.generation, PayloadRow::new(state.generation, envelope, address, None));
        insert_payload_row(connection, &row, envelope, Some(spatial_rows))?;
        for (key, captured_at, value) in spatial_rows.iter_rows() {
            self.tile_sorter.add_row([key, captured_at, arrival], value)?;
        }
        self.id_sorter.add_row([row.id_prefix.cast_signed(), arrival, 0], &[])?;
        spatial_rows.insert_successor(connection, arrival)?;
        let (Metadata { kind, captured_at, position, .. }, alias) = (&envelope.header().metadata, location.alias);
        let columns = [*captured_at, position.lat_e7.into(), position.lon_e7.into(), alias.sequence.into()];
        self.summaries.add_row(alias.stream.0.cast_signed(), kind, columns);
        if arrival % (WINDOW_ARRIVAL_COUNT + 1) == 0 {
            std::mem::take(&mut self.summaries).insert_rows(connection, arrival - WINDOW_ARRIVAL_COUNT)?;
        }
        commit_if_due(connection, arrival as usize).map(|()| true)
    }

    /// Writes the remaining tables, and syncs the file. An error of `check_cancellation` ends it.
    pub fn finish_tables(self, check_cancellation: impl Fn() -> Result<()>) -> Result<()> {
        let (Index { connection, state, .. }, mut previous_prefix, mut repeat_count) = (&self.index, None, 0);
        insert_sorted_rows(connection, ("tiles", 4), self.tile_sorter, |_| check_cancellation())?;
        insert_sorted_rows(connection, (ID_INDEX, 2), self.id_sorter, |[id_prefix, ..]| {
            repeat_count += i64::from(previous_prefix.replace(*id_prefix) == Some(*id_prefix));
            check_cancellation()
        })?;
        let mut insert_word = connection.prepare("INSERT INTO alias_words VALUES (?, ?, ?, 0)")?;
        split_into_words(&self.stored).try_for_each(|word| insert_word.execute(word).map(drop))?;
        IndexChange { connection, state: *state, profile: self.index.profile }
            .set_class(&self.custody, StorageClass::Custody)?;
        self.stored.iter_streams().try_for_each(|(stream, _)| mark_live(connection, stream))?;
        connection.execute(
            "UPDATE state SET generation = ?, footprint_bytes = ?, repeat_count = ?",
            [state.generation, state.footprint_bytes.cast_signed(), repeat_count],
        )?;
        // A table without row ids has the file format of an index with the same columns: https://sqlite.org/imposter.html.
        // `CREATE INDEX` would sort again, in a temporary directory that may be too small, and could not be cancelled.
        connection.execute_batch(&format!("{}; PRAGMA writable_schema = ON", self.trigger_sql))?;
        let sql = "UPDATE sqlite_schema SET type = 'index', tbl_name = 'payloads', sql = ? WHERE name = ?";
        connection.execute(sql, (&self.id_index_sql, ID_INDEX))?;
        Ok(connection.execute_batch("COMMIT")?)
    }
}

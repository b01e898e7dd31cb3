//! The tables of headers that are stored independently of payloads.

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::header_message::AliasWord;
use cairn_model::header_storage::{HeaderEntry, RestoredHeaders};
use cairn_model::value::ValueModel;
use cairn_model::zone::Zone;
use prost::Message as _;
use rusqlite::{Connection, OptionalExtension, params};

use super::tiles::{Holding, SpatialRows, delete_spatial_rows};
use super::write::IndexChange;
use crate::error::{Result, StoreError};
use crate::removal_log::{Removal, RemovalLog};

/// The rows of one header. They are computed before the write, so that the store's thread only inserts them.
pub struct HeaderRows {
    entry: HeaderEntry,
    id_prefix: u64,
    kind: String,
    envelope: Bytes,
    spatial_rows: SpatialRows,
}

impl HeaderRows {
    pub fn new(entry: HeaderEntry, envelope: &Envelope, fleet: &Fleet) -> Self {
        let metadata = &envelope.header().metadata;
        Self {
            entry,
            id_prefix: envelope.id().to_prefix(),
            kind: metadata.kind.clone(),
            envelope: envelope.as_bytes().clone(),
            spatial_rows: SpatialRows::for_header(envelope, fleet.model.resolution),
        }
    }
}

pub enum HeaderChange {
    /// An alias that the table has keeps its rows.
    Insert(Vec<HeaderRows>),
    Update {
        deletions: Vec<AliasWord>,
        marks: CompletenessMarks,
        state: Bytes,
    },
}

pub fn apply_header_change(index: &mut IndexChange, change: &HeaderChange, removals: &RemovalLog) -> Result<()> {
    match change {
        HeaderChange::Insert(headers) => headers.iter().try_for_each(|rows| insert_header(index, rows)),
        HeaderChange::Update { deletions, marks, state } => {
            let mut aliases = deletions.iter().flat_map(|word| word.iter());
            aliases.try_for_each(|alias| delete_header(index, alias, removals))?;
            let mut statement = index.connection.prepare_cached("UPDATE header_state SET marks = ?, state = ?")?;
            statement.execute((marks.encode_to_vec(), &state[..]))?;
            Ok(())
        }
    }
}

fn insert_header(index: &mut IndexChange, rows: &HeaderRows) -> Result<()> {
    let HeaderEntry { alias, zone, captured_at, .. } = rows.entry;
    let arrival = index.state.generation + 1;
    let sql = "INSERT OR IGNORE INTO headers VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let values = params![
        arrival,
        alias.stream.0 as i64,
        alias.sequence,
        rows.id_prefix as i64,
        zone.0 as i64,
        captured_at, // The column `dated_at`, which is no longer read.
        captured_at,
        rows.kind,
        rows.spatial_rows.encode_keys(),
        &rows.envelope[..]
    ];
    if index.connection.prepare_cached(sql)?.execute(values)? == 0 {
        return Ok(());
    }
    index.state.generation = arrival;
    rows.spatial_rows.insert(index.connection, Holding::Header, arrival)
}

fn delete_header(index: &IndexChange, alias: Alias, removals: &RemovalLog) -> Result<()> {
    let connection = index.connection;
    let sql =
        "DELETE FROM headers WHERE stream = ? AND sequence = ? RETURNING arrival, captured_at, all_tiles, envelope";
    let read_row = |row: &rusqlite::Row| <(i64, Timestamp, Vec<u8>, Vec<u8>)>::try_from(row);
    let deleted = connection.prepare_cached(sql)?.query_row((alias.stream.0 as i64, alias.sequence), read_row);
    let Some((arrival, captured_at, all_tiles, envelope)) = deleted.optional()? else { return Ok(()) };
    let removal = Removal { holding: Holding::Header, arrival, envelope: envelope.into() };
    removals.record_removal(index.state.generation, || Some(removal));
    delete_spatial_rows(connection, Holding::Header, arrival, captured_at, &all_tiles)
}

/// Returns the encoded envelope of `alias`, if the table has it.
pub fn find_header_envelope(connection: &Connection, alias: Alias) -> Result<Option<Vec<u8>>> {
    let mut statement = connection.prepare_cached("SELECT envelope FROM headers WHERE stream = ? AND sequence = ?")?;
    Ok(statement.query_row((alias.stream.0 as i64, alias.sequence), |row| row.get(0)).optional()?)
}

/// Returns the encoded envelopes whose ids start with `id_prefix`.
pub fn find_envelopes_by_prefix(connection: &Connection, id_prefix: u64) -> Result<Vec<Vec<u8>>> {
    let mut statement = connection.prepare_cached("SELECT envelope FROM headers WHERE id_prefix = ?")?;
    Ok(statement.query_map([id_prefix as i64], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?)
}

/// Returns the marks. They are true of the headers in the same snapshot of the index.
pub fn read_completeness(connection: &Connection) -> Result<CompletenessMarks> {
    let mut statement = connection.prepare_cached("SELECT marks FROM header_state")?;
    let bytes: Vec<u8> = statement.query_row([], |row| row.get(0))?;
    CompletenessMarks::decode(&bytes[..]).map_err(StoreError::from_index_damage)
}

pub fn read_restored_headers(connection: &Connection, model: &ValueModel) -> Result<RestoredHeaders> {
    let mut statement =
        connection.prepare("SELECT stream, sequence, zone, captured_at, kind, length(envelope) FROM headers")?;
    let decode_entry = |row: &rusqlite::Row| -> Result<HeaderEntry> {
        Ok(HeaderEntry {
            alias: Alias { stream: StreamId(row.get::<_, i64>(0)? as u64), sequence: row.get(1)? },
            zone: Zone(row.get::<_, i64>(2)? as u64),
            captured_at: row.get(3)?,
            kind: model.find_kind(row.get_ref(4)?.as_str().map_err(StoreError::from_index_damage)?),
            envelope_bytes: row.get(5)?,
        })
    };
    let entries = statement.query_and_then([], decode_entry)?.collect::<Result<_>>()?;
    let state: Vec<u8> = connection.query_row("SELECT state FROM header_state", [], |row| row.get(0))?;
    Ok(RestoredHeaders { entries, marks: read_completeness(connection)?, state: state.into() })
}

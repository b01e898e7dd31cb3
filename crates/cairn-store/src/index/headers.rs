//! The tables of headers that are stored independently of payloads.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::Alias;
use cairn_model::completeness::CompletenessMarks;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::AliasWord;
use cairn_model::header_storage::RestoredHeaders;
use cairn_model::zone::Zone;
use prost::Message as _;
use rusqlite::{Connection, OptionalExtension, params};

use super::correction_zones::add_predecessor_zones;
use super::corrections::delete_unneeded_successors;
use super::header_blocks::{
    BlockInsertion, delete_block, insert_block, list_blocks, prune_block, update_correction_kinds,
};
use super::tiles::{Holding, SpatialRows, delete_spatial_rows};
use super::write::IndexChange;
use crate::error::{Result, StoreError};
use crate::removal_log::{Removal, RemovalLog};

/// The rows of one header. They are computed before the write, so that the store's thread only inserts them.
pub struct HeaderRows {
    alias: Alias,
    zone: Zone,
    captured_at: Timestamp,
    id_prefix: u64,
    kind: String,
    envelope: Bytes,
    spatial_rows: SpatialRows,
}

impl HeaderRows {
    pub fn new(zone: Zone, envelope: &Envelope, fleet: &Fleet) -> Self {
        let metadata = &envelope.header().metadata;
        Self {
            alias: envelope.alias(),
            zone,
            captured_at: metadata.captured_at,
            id_prefix: envelope.id().to_prefix(),
            kind: metadata.kind.clone(),
            envelope: envelope.as_bytes().clone(),
            spatial_rows: SpatialRows::for_header(envelope, fleet.model.resolution),
        }
    }
}

pub enum HeaderChange {
    /// An alias that the table has keeps its rows.
    Insert {
        headers: Vec<HeaderRows>,
        blocks: BTreeMap<BlockKey, BlockInsertion>,
        fleet: Arc<Fleet>,
    },
    Update {
        deletions: Vec<BlockKey>,
        pruned: Vec<AliasWord>,
        marks: CompletenessMarks,
        state: Bytes,
    },
}

/// Returns the value of [`cairn_model::header_storage::WrittenHeaders::blocks`].
pub fn apply_header_change(
    index: &mut IndexChange,
    change: &HeaderChange,
    removals: &RemovalLog,
    fleet: &Fleet,
) -> Result<Vec<(BlockKey, HeaderBlock)>> {
    let mut written = BTreeMap::new();
    match change {
        HeaderChange::Insert { headers, blocks, fleet } => {
            headers.iter().try_for_each(|rows| insert_header(index, rows))?;
            for (key, added) in blocks {
                written.insert(*key, insert_block(index.connection, *key, added, fleet)?);
            }
        }
        HeaderChange::Update { deletions, pruned, marks, state } => {
            for key in deletions {
                delete_headers(index, key.to_word(u64::MAX), removals)?;
                delete_block(index.connection, *key)?;
            }
            for word in pruned {
                let block = prune_block(index.connection, *word, delete_headers(index, *word, removals)?, fleet)?;
                written.extend(block.map(|block| (BlockKey::from_word(*word), block)));
            }
            if !deletions.is_empty() || !pruned.is_empty() {
                let deleted = delete_unneeded_successors(index.connection, &fleet.retractions)?;
                for (arrival, successor) in deleted.successors {
                    removals.record_removal(index.state.generation, || Some(Removal::Successor { arrival, successor }));
                }
                if deleted.has_forgotten {
                    // The earlier ranges of forgotten corrections are not logged, so watches get the whole answer.
                    removals.record_removal(index.state.generation, || None);
                }
            }
            let mut statement = index.connection.prepare_cached("UPDATE header_state SET marks = ?, state = ?")?;
            statement.execute((marks.encode_to_vec(), &state[..]))?;
        }
    }
    // An insertion may have been prepared under an earlier manifest.
    let kind_count = fleet.model.kinds.len();
    let is_outdated = matches!(change, HeaderChange::Insert { fleet, .. } if fleet.model.kinds.len() != kind_count);
    if std::mem::replace(&mut index.state.kind_count, kind_count) != kind_count || is_outdated {
        written.extend(update_correction_kinds(index.connection, fleet)?);
    }
    let arrived_after = std::mem::replace(&mut index.state.last_zoned_arrival, index.state.generation);
    written.extend(add_predecessor_zones(index.connection, arrived_after, fleet.model.resolution)?);
    Ok(written.into_iter().collect())
}

/// The caller lists the header in its block.
pub fn insert_header(index: &mut IndexChange, rows: &HeaderRows) -> Result<()> {
    let HeaderRows { alias, zone, captured_at, .. } = *rows;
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
    rows.spatial_rows.insert(index.connection, index.profile, Holding::Header, arrival)
}

/// Returns the size of the deleted envelopes.
fn delete_headers(index: &IndexChange, word: AliasWord, removals: &RemovalLog) -> Result<u32> {
    word.iter().map(|alias| delete_header(index, alias, removals)).sum()
}

fn delete_header(index: &IndexChange, alias: Alias, removals: &RemovalLog) -> Result<u32> {
    let connection = index.connection;
    let sql =
        "DELETE FROM headers WHERE stream = ? AND sequence = ? RETURNING arrival, captured_at, all_tiles, envelope";
    let read_row = |row: &rusqlite::Row| <(i64, Timestamp, Vec<u8>, Vec<u8>)>::try_from(row);
    let deleted = connection.prepare_cached(sql)?.query_row((alias.stream.0 as i64, alias.sequence), read_row);
    let Some((arrival, captured_at, all_tiles, envelope)) = deleted.optional()? else { return Ok(0) };
    let encoded_bytes = envelope.len() as u32;
    let removal = Removal::Observation { holding: Holding::Header, arrival, envelope: envelope.into() };
    removals.record_removal(index.state.generation, || Some(removal));
    delete_spatial_rows(connection, Holding::Header, arrival, captured_at, &all_tiles)?;
    Ok(encoded_bytes)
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

pub fn read_restored_headers(connection: &Connection) -> Result<RestoredHeaders> {
    let state: Vec<u8> = connection.query_row("SELECT state FROM header_state", [], |row| row.get(0))?;
    Ok(RestoredHeaders {
        blocks: list_blocks(connection)?,
        marks: read_completeness(connection)?,
        state: state.into(),
        lacking: Vec::new(),
    })
}

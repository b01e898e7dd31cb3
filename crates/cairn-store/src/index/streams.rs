//! A station's live and retired streams. See [`RetiredStream`] for the contract.
//!
//! A start reads only the live streams, so its time and memory do not depend on how many streams the archive has.
//! Retirement changes no row of `payloads` or `alias_words`.

use bytes::Bytes;
use cairn_model::alias::{AliasSet, SEQUENCE_LIMIT, StreamId};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RetiredSelection, RetiredStream};
use roaring::RoaringBitmap;
use rusqlite::{Connection, Params};

use super::read::select_alias_set;
use crate::config::StoreConfig;
use crate::error::{Result, StoreError};
use crate::record::Records;

/// The migration's backfill: every stream of an existing station is live.
pub fn mark_all_live(connection: &Connection, config: &StoreConfig, _: &Records) -> Result<()> {
    if config.get_profile().is_archive {
        connection.execute("INSERT INTO live_streams SELECT DISTINCT stream FROM alias_words", [])?;
    }
    Ok(())
}

pub fn mark_live(connection: &Connection, stream: StreamId) -> Result<()> {
    connection.prepare_cached("INSERT OR IGNORE INTO live_streams VALUES (?)")?.execute([stream.0.cast_signed()])?;
    Ok(())
}

/// Deletes the retired row of `stream`, if it has one, and makes the stream live.
pub fn revive_stream(connection: &Connection, stream: StreamId) -> Result<()> {
    connection.prepare_cached("DELETE FROM retired_streams WHERE stream = ?")?.execute([stream.0.cast_signed()])?;
    mark_live(connection, stream)
}

/// The column `sequences` has the portable format of a Roaring bitmap.
fn decode_sequences(bytes: &[u8]) -> Result<SequenceSet> {
    let bitmap = RoaringBitmap::deserialize_from(bytes).map_err(StoreError::from_index_damage)?;
    let mut members = bitmap.range(..SEQUENCE_LIMIT);
    let runs = std::iter::from_fn(|| members.next_range());
    Ok(SequenceSet::from_runs(runs.map(|run| *run.start()..run.end() + 1)))
}

pub fn retire_stream(connection: &Connection, retired: &RetiredStream) -> Result<()> {
    revive_stream(connection, retired.stream)?;
    let stream = retired.stream.0.cast_signed();
    let mut sequence_bytes = Vec::new();
    let mut bitmap = RoaringBitmap::new();
    retired.sequences.list_runs().into_iter().for_each(|run| _ = bitmap.insert_range(run));
    bitmap.serialize_into(&mut sequence_bytes)?;
    let item_count = retired.sequences.len().cast_signed();
    connection
        .prepare_cached("INSERT INTO retired_streams (stream, item_count, sequences, receipts) VALUES (?, ?, ?, ?)")?
        .execute((stream, item_count, sequence_bytes, &retired.receipts[..]))?;
    // A write or a quarantine may have been committed after the state machine built this transaction.
    let stored =
        select_alias_set(connection, "SELECT stream, word, stored FROM alias_words WHERE stream = ?", [stream])?;
    if stored.get_stream(retired.stream) == Some(&retired.sequences) {
        connection.prepare_cached("DELETE FROM live_streams WHERE stream = ?")?.execute([stream])?;
    }
    Ok(())
}

/// Returns the aliases of live streams whose bits are set in `column` of `alias_words`.
pub fn read_live_alias_set(connection: &Connection, column: &str) -> Result<AliasSet> {
    let sql = format!("SELECT stream, word, {column} FROM live_streams CROSS JOIN alias_words USING (stream)");
    select_alias_set(connection, &sql, [])
}

/// Returns the retired streams whose payloads have changed since their retirement.
pub fn read_changed_streams(connection: &Connection) -> Result<Vec<RetiredStream>> {
    select_retired(connection, "live_streams CROSS JOIN retired_streams USING (stream)", [])
}

pub fn read_retired_item_count(connection: &Connection) -> Result<u64> {
    Ok(connection.query_row("SELECT item_count FROM retired_total", [], |row| row.get::<_, i64>(0))?.cast_unsigned())
}

pub fn read_retired_streams(connection: &Connection, selection: &RetiredSelection) -> Result<Vec<RetiredStream>> {
    match selection {
        RetiredSelection::Streams(streams) => {
            let mut found = Vec::new();
            for stream in streams {
                found.extend(select_retired(connection, "retired_streams WHERE stream = ?", [stream.0.cast_signed()])?);
            }
            Ok(found)
        }
        RetiredSelection::Before { number, limit } => {
            let parameters = [i64::try_from(*number).unwrap_or(i64::MAX), i64::from(*limit)];
            select_retired(connection, "retired_streams WHERE number < ? ORDER BY number DESC LIMIT ?", parameters)
        }
    }
}

/// `clauses` is the SQL that follows `FROM`.
fn select_retired(connection: &Connection, clauses: &str, parameters: impl Params) -> Result<Vec<RetiredStream>> {
    let mut statement =
        connection.prepare_cached(&format!("SELECT number, stream, sequences, receipts FROM {clauses}"))?;
    let decode_row = |row: &rusqlite::Row| {
        let (number, stream, sequence_bytes, receipts): (i64, i64, Vec<u8>, Vec<u8>) = row.try_into()?;
        Ok(RetiredStream {
            number: number.cast_unsigned(),
            stream: StreamId(stream.cast_unsigned()),
            sequences: decode_sequences(&sequence_bytes)?,
            receipts: Bytes::from(receipts),
        })
    };
    statement.query_and_then(parameters, decode_row)?.collect()
}

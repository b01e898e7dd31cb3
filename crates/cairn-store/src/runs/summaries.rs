//! The summaries that a query of runs adds to `known`. It has not seen most payloads' ids, so the index tells which are held.

use std::collections::hash_map::Entry;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::header_codec::Summary;
use cairn_model::query_area::QueryArea;
use rusqlite::{Connection, OptionalExtension};
use rustc_hash::FxHashMap;

use super::pages::Snapshot;
use crate::area_scan::ScanFilter;
use crate::error::Result;
use crate::index::row::find_whole_rows;
use crate::index::write::locate_bit;
use crate::store::Store;

fn list_partial_aliases(connection: &Connection) -> Result<AliasSet> {
    let mut statement = connection.prepare_cached("SELECT stream, sequence FROM payloads WHERE chunks IS NOT NULL")?;
    let read_alias = |row: &rusqlite::Row| {
        Ok(Alias { stream: StreamId(row.get::<_, i64>(0)?.cast_unsigned()), sequence: row.get(1)? })
    };
    Ok(statement.query_map([], read_alias)?.collect::<rusqlite::Result<_>>()?)
}

/// The summaries come from a later snapshot, so that decoding them delays no read of `snapshot`.
pub fn list_unheld_summaries(
    store: &Store,
    snapshot: &impl Snapshot,
    area: &QueryArea,
    filter: ScanFilter,
) -> Result<Vec<Summary>> {
    let (partial, mut stored_words) = (snapshot.run_read(list_partial_aliases)?, FxHashMap::default());
    let mut is_held = |summary: &Summary| -> Result<bool> {
        let (stream, word, bit) = locate_bit(summary.alias);
        let read_word = |connection: &Connection| {
            let mut statement =
                connection.prepare_cached("SELECT stored FROM alias_words WHERE stream = ? AND word = ?")?;
            Ok(statement.query_row((stream, word), |row| row.get(0)).optional()?.unwrap_or(0))
        };
        let stored: i64 = match stored_words.entry((stream, word)) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(snapshot.run_read(read_word)?),
        };
        if stored & bit != 0 && !partial.contains(summary.alias) && !filter.is_deleted(summary.alias) {
            return Ok(true);
        }
        // The id may have another alias.
        let rows = snapshot.run_read(|connection| find_whole_rows(connection, summary.id_prefix))?;
        Ok(rows.iter().any(|row| !filter.is_deleted(row.location.alias)))
    };
    let (mut summaries, mut result) = (Vec::new(), Ok(()));
    store.visit_summaries(area.search_region(), |summary| {
        if Some(summary.captured_at) >= filter.captured_since {
            match is_held(&summary) {
                Ok(is_held) => summaries.extend((!is_held).then_some(summary)),
                Err(error) => result = Err(error),
            }
        }
    })?;
    result.map(|()| summaries)
}

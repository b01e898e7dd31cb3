//! The summaries that a station's query adds to `known`. The index tells which are held, so most blocks are never decoded.

use std::cell::Cell;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::Summary;
use cairn_model::query_area::QueryArea;
use rusqlite::{Connection, OptionalExtension};
use rustc_hash::FxHashMap;

use super::pages::Snapshot;
use crate::area_scan::ScanFilter;
use crate::error::Result;
use crate::index::header_blocks::find_block;
use crate::index::row::find_whole_rows;
use crate::index::write::{locate_bit, split_into_words};
use crate::store::Store;

fn list_partial_aliases(connection: &Connection) -> Result<AliasSet> {
    let mut statement = connection.prepare_cached("SELECT stream, sequence FROM payloads WHERE chunks IS NOT NULL")?;
    let read_alias = |row: &rusqlite::Row| {
        Ok(Alias { stream: StreamId(row.get::<_, i64>(0)?.cast_unsigned()), sequence: row.get(1)? })
    };
    Ok(statement.query_map([], read_alias)?.collect::<rusqlite::Result<_>>()?)
}

/// Returns whether any alias of `id_prefix` has a whole payload that `filter` does not delete.
fn has_payload(connection: &Connection, id_prefix: u64, filter: ScanFilter) -> Result<bool> {
    Ok(find_whole_rows(connection, id_prefix)?.iter().any(|row| !filter.is_deleted(row.location.alias)))
}

impl Store {
    /// Returns whether the store holds the payload of `summary`, and that may be older than `filter` allows. A summary's
    /// time is rounded up to a second, so the payload's own time decides.
    pub fn has_payload_near_since(&self, summary: &Summary, filter: ScanFilter) -> Result<bool> {
        let is_ambiguous = filter.captured_since.is_some_and(|since| summary.captured_at.saturating_sub(1000) < since);
        Ok(is_ambiguous && self.read_index(|connection| has_payload(connection, summary.id_prefix, filter))?)
    }
}

/// The summaries come from a later snapshot, so that decoding them delays no read of `snapshot`.
pub fn list_unheld_summaries(
    store: &Store,
    snapshot: &impl Snapshot,
    area: &QueryArea,
    filter: ScanFilter,
) -> Result<Vec<Summary>> {
    let mut unheld = snapshot.run_read(list_partial_aliases)?;
    filter.deleted_payloads.into_iter().for_each(|aliases| unheld.insert_all(aliases));
    let unheld_words =
        FxHashMap::from_iter(split_into_words(&unheld).map(|(stream, word, bits)| ((stream, word), bits)));
    // Of the block whose summaries are being visited.
    let held_bits = Cell::new(0);
    let is_needed = |connection: &Connection, key: BlockKey| {
        let word_key = (key.stream.0.cast_signed(), key.index);
        let stored_bits: i64 = snapshot.run_read(|connection| {
            let mut statement =
                connection.prepare_cached("SELECT stored FROM alias_words WHERE stream = ? AND word = ?")?;
            Ok(statement.query_row(word_key, |row| row.get(0)).optional()?.unwrap_or(0))
        })?;
        held_bits.set(stored_bits & !unheld_words.get(&word_key).unwrap_or(&0));
        let lacking_bits = !held_bits.get().cast_unsigned();
        Ok(lacking_bits != 0 && find_block(connection, key)?.is_none_or(|block| block.summary_bits & lacking_bits != 0))
    };
    let mut summaries = Vec::new();
    store.visit_selected_summaries(area.search_region(), is_needed, |summary| {
        if Some(summary.captured_at) >= filter.captured_since && held_bits.get() & locate_bit(summary.alias).2 == 0 {
            summaries.push(summary);
        }
    })?;
    let mut unheld_summaries = Vec::with_capacity(summaries.len());
    for summary in summaries {
        let is_held = snapshot.run_read(|connection| has_payload(connection, summary.id_prefix, filter))?;
        unheld_summaries.extend((!is_held).then_some(summary));
    }
    Ok(unheld_summaries)
}

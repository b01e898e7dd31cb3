//! Divides the rows of one key into the entries of a run and the rest. The sealer and queries share it, so they agree.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::Retractions;
use cairn_model::grid::{Cell, Resolution, Tile};
use cairn_model::item_run::RunBuilder;
use cairn_model::shape::Rasterizer;
use cairn_model::value::ValueModel;
use rusqlite::Connection;
use rustc_hash::FxHashSet;

use super::pages::Snapshot;
use crate::area_scan::ScanFilter;
use crate::error::Result;
use crate::index::corrections::find_corrections;
use crate::index::item_row::{ItemRow, decode_id_prefix, get_item_bytes};
use crate::index::runs::{Period, RowKey, find_predecessors};
use crate::index::tiles::{Holding, decode_keys, get_key_level, is_owner_key};
use crate::store::Store;

/// Rows are held in memory in batches of at most this many.
const BATCH_ROW_COUNT: usize = 4096;
/// From this many rows on, a batch of unsealed rows is worth a connection of its own.
const MIN_OWN_READ_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub enum RowSelection<'a> {
    All,
    /// Those in `unsealed_rows`. Each takes a search and a page, so the thread reads them on its own connection to this store.
    Unsealed(&'a Store),
}

/// The capture time and the arrival of a row. Rows are read in this order.
type RowCursor = (Timestamp, i64);

/// Takes the result of [`list_parameters`].
macro_rules! cursor_condition {
    () => {
        "tile = ? AND (captured_at, arrival) > (?, ?) AND (captured_at, arrival) <= (?, ?) ORDER BY captured_at, arrival"
    };
}

/// Consecutive rows of one key and table.
#[derive(Default)]
struct RowBatch {
    /// Each with its id prefix and the length of its part of `item_bytes`.
    rows: Vec<(RowKey, u64, usize)>,
    item_bytes: Vec<u8>,
}

impl RowBatch {
    /// Appends the rows of `key` after the first of `cursors`, up to the second and to [`BATCH_ROW_COUNT`]. Returns their number.
    fn read_rows(
        &mut self,
        snapshot: &Connection,
        key: Tile,
        holding: Holding,
        cursors: [RowCursor; 2],
    ) -> Result<usize> {
        let sql = match holding {
            Holding::Payload => concat!("SELECT item, captured_at, arrival FROM tiles WHERE ", cursor_condition!()),
            Holding::Header => {
                concat!("SELECT item, captured_at, arrival FROM header_tiles WHERE ", cursor_condition!())
            }
        };
        let (mut statement, mut row_count) = (snapshot.prepare_cached(sql)?, 0);
        let mut rows = statement.query(list_parameters(key, cursors))?;
        while row_count < BATCH_ROW_COUNT
            && let Some(row) = rows.next()?
        {
            let (item_bytes, row_key) =
                (get_item_bytes(row)?, RowKey { holding, captured_at: row.get(1)?, arrival: row.get(2)? });
            self.rows.push((row_key, decode_id_prefix(item_bytes)?, item_bytes.len()));
            self.item_bytes.extend_from_slice(item_bytes);
            row_count += 1;
            // One more step could read another page.
            if (row_key.captured_at, row_key.arrival) == cursors[1] {
                break;
            }
        }
        Ok(row_count)
    }

    /// As [`Self::read_rows`] for `selection`. Returns the cursor of the last row if more may follow.
    fn read_selection(
        &mut self,
        snapshot: &impl Snapshot,
        (key, holding, selection): (Tile, Holding, RowSelection),
        cursors: [RowCursor; 2],
    ) -> Result<Option<RowCursor>> {
        let RowSelection::Unsealed(store) = selection else {
            let row_count = snapshot.run_read(|snapshot| self.read_rows(snapshot, key, holding, cursors))?;
            let last = self.rows.last().filter(|_| row_count == BATCH_ROW_COUNT);
            return Ok(last.map(|(row, ..)| (row.captured_at, row.arrival)));
        };
        let listed = snapshot.run_read(|snapshot| list_unsealed_rows(snapshot, key, holding, cursors))?;
        let mut read_row = |snapshot: &Connection, &(captured_at, arrival): &RowCursor| {
            Ok(self.read_rows(snapshot, key, holding, [(captured_at, arrival - 1), (captured_at, arrival)])? > 0)
        };
        if listed.len() < MIN_OWN_READ_COUNT {
            snapshot.run_read(|snapshot| listed.iter().try_for_each(|row| read_row(snapshot, row).map(drop)))?;
            return Ok(None);
        }
        // A row never changes, and no arrival is used twice. But the later snapshot may lack a row.
        store.read_runs(|connection| {
            let own_snapshot = connection.unchecked_transaction()?;
            for row in &listed {
                if !read_row(&own_snapshot, row)? {
                    snapshot.run_read(|snapshot| read_row(snapshot, row))?;
                }
            }
            Ok(listed.last().copied().filter(|_| listed.len() == BATCH_ROW_COUNT))
        })
    }
}

fn list_parameters(key: Tile, [after, last]: [RowCursor; 2]) -> [i64; 5] {
    [key.0.cast_signed(), after.0, after.1, last.0, last.1]
}

/// As [`RowBatch::read_rows`], for the entries of `unsealed_rows`.
fn list_unsealed_rows(
    snapshot: &Connection,
    key: Tile,
    holding: Holding,
    cursors: [RowCursor; 2],
) -> Result<Vec<RowCursor>> {
    let sql = match holding {
        Holding::Payload => {
            concat!("SELECT captured_at, arrival FROM unsealed_rows WHERE is_header = 0 AND ", cursor_condition!())
        }
        Holding::Header => {
            concat!("SELECT captured_at, arrival FROM unsealed_rows WHERE is_header = 1 AND ", cursor_condition!())
        }
    };
    let mut statement = snapshot.prepare_cached(sql)?;
    let rows = statement.query_map(list_parameters(key, cursors), |row| row.try_into())?;
    Ok(rows.take(BATCH_ROW_COUNT).collect::<rusqlite::Result<_>>()?)
}

/// Takes the rows of a [`RowDivider`] that are no entries.
pub trait RowSink {
    fn accept_row(&mut self, row: RowKey, item_bytes: &[u8]) -> Result<()>;

    /// Follows each batch of `row_count` rows. It may take the entries so far from `builder`.
    fn end_batch(&mut self, builder: &mut RunBuilder, row_count: usize) -> Result<()>;
}

/// It reads the snapshot in batches, so that other threads can read it while it decodes one.
pub struct RowDivider<'a, S> {
    snapshot: &'a S,
    model: &'a ValueModel,
    rasterizer: Rasterizer,
    /// Only its `retractions` and `deleted_payloads` apply, and only to entries.
    filter: ScanFilter<'a>,
    pub builder: RunBuilder,
    item_row: ItemRow,
    batch: RowBatch,
    /// Of the present key and period.
    payload_ids: FxHashSet<u64>,
}

/// Returns the key that contains `cell`, and has the size of `key`, which is a tile or a coarse tile.
fn find_owner_key(key: Tile, cell: Cell) -> Tile {
    // A key has all three bits set in each of the 15 digits of a cell index that it leaves out, and in no other.
    let bit_count = 3 * (key.0.trailing_ones() / 3).min(15);
    Tile(cell.0 | ((1 << bit_count) - 1))
}

/// Returns whether a payload stands for the observation `id_prefix`, in place of its row of `holding` under `key`.
///
/// The keys of a row depend on its length, so the header and the aliases of one id may have keys of different levels. The
/// payload of the lowest level then counts.
pub fn is_row_shadowed(
    snapshot: &impl Snapshot,
    (key, holding): (Tile, Holding),
    id_prefix: u64,
    (filter, resolution): (ScanFilter, Resolution),
) -> Result<bool> {
    let level = if holding == Holding::Header { u8::MAX } else { get_key_level(key, resolution) };
    if level == 0 {
        return Ok(false);
    }
    snapshot.run_read(|snapshot| {
        let sql = "SELECT stream, sequence, all_tiles FROM payloads WHERE id_prefix = ?";
        let mut statement = snapshot.prepare_cached(sql)?;
        for row in statement.query_map([id_prefix.cast_signed()], |row| <(i64, _, Vec<u8>)>::try_from(row))? {
            let (stream, sequence, all_tiles) = row?;
            if decode_keys(&all_tiles).next().is_some_and(|other| get_key_level(other, resolution) < level)
                && !filter.is_deleted(Alias { stream: StreamId(stream.cast_unsigned()), sequence })
            {
                return Ok(true);
            }
        }
        Ok(false)
    })
}

impl<'a, S: Snapshot> RowDivider<'a, S> {
    pub fn new(snapshot: &'a S, model: &'a ValueModel, filter: ScanFilter<'a>) -> Self {
        let (item_row, batch, payload_ids) = Default::default();
        Self {
            snapshot,
            model,
            rasterizer: Rasterizer::new(model.resolution),
            filter,
            builder: RunBuilder::new(model.resolution),
            item_row,
            batch,
            payload_ids,
        }
    }

    /// Returns the number of rows of payloads. An observation is an entry only under the key of its position, and its rows
    /// under other keys are dropped, but those of a wide one name that key. Dropped too are the headers of the payloads.
    /// A shadowed row is no entry, so that it counts again after the deletion of the other payload.
    pub fn divide_rows(
        &mut self,
        key: Tile,
        period: &Period,
        selection: RowSelection,
        sink: &mut impl RowSink,
    ) -> Result<usize> {
        self.payload_ids.clear();
        let mut payload_count = 0;
        for holding in [Holding::Payload, Holding::Header] {
            let mut cursor = Some((*period.start(), i64::MIN));
            while let Some(after) = cursor {
                let cursors = [after, (*period.end(), i64::MAX)];
                cursor = self.batch.read_selection(self.snapshot, (key, holding, selection), cursors)?;
                payload_count += if holding == Holding::Payload { self.batch.rows.len() } else { 0 };
                self.divide_batch(key, sink)?;
            }
        }
        Ok(payload_count)
    }

    fn divide_batch(&mut self, key: Tile, sink: &mut impl RowSink) -> Result<()> {
        if self.batch.rows.is_empty() {
            return Ok(());
        }
        let payloads = self.batch.rows.iter().filter(|(row, ..)| row.holding == Holding::Payload);
        let (corrections, successors) = self.snapshot.run_read(|snapshot| {
            // A retraction of a correction can be undone.
            let corrections =
                find_corrections(snapshot, payloads.clone().map(|(_, id, _)| *id), &Retractions::default())?;
            Ok((corrections, find_predecessors(snapshot, payloads.map(|(row, ..)| row.arrival).collect())?))
        })?;
        let (mut remaining_bytes, row_count) = (&self.batch.item_bytes[..], self.batch.rows.len());
        for (row, id_prefix, length) in self.batch.rows.drain(..) {
            let item_bytes = remaining_bytes.split_off(..length).expect("the batch has each item");
            if self.payload_ids.contains(&id_prefix) {
                continue;
            }
            if row.holding == Holding::Header {
                sink.accept_row(row, item_bytes)?;
                continue;
            }
            self.item_row.load_bytes(item_bytes, row.captured_at)?;
            let alias = self.item_row.alias();
            if self.filter.is_deleted(alias) {
                continue;
            }
            let cells = self.item_row.encode_run_cells(&mut self.builder, self.model, &mut self.rasterizer)?;
            let is_predecessor = corrections.binary_search_by_key(&id_prefix, |it| it.predecessor_prefix).is_ok();
            let predecessors = successors.get(&row.arrival).map_or(&[][..], Vec::as_slice);
            self.payload_ids.insert(id_prefix);
            match cells {
                Some(cells) if !is_owner_key(key, cells.cell, self.model.resolution) => {
                    if cells.is_wide() {
                        self.builder.add_owner_key(find_owner_key(key, cells.cell).0);
                    }
                }
                // The rows of early releases do not mark corrections.
                Some(cells)
                    if self.item_row.is_correction() != predecessors.is_empty()
                        && !is_row_shadowed(
                            self.snapshot,
                            (key, row.holding),
                            id_prefix,
                            (self.filter, self.model.resolution),
                        )? =>
                {
                    if self.filter.retractions.is_some_and(|retractions| self.item_row.is_retracted(retractions)) {
                        self.builder.add_source(alias.stream.source());
                    } else {
                        self.item_row.add_to_run(
                            &mut self.builder,
                            (row.arrival, cells),
                            predecessors,
                            is_predecessor,
                        )?;
                    }
                }
                _ => sink.accept_row(row, item_bytes)?,
            }
        }
        self.batch.item_bytes.clear();
        sink.end_batch(&mut self.builder, row_count)
    }
}

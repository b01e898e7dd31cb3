//! Divides the rows of one key into the entries of a run and the rest. The sealer and queries share it, so they agree.

use cairn_model::Timestamp;
use cairn_model::fleet::Retractions;
use cairn_model::grid::{Cell, Tile};
use cairn_model::item_run::RunBuilder;
use cairn_model::shape::Rasterizer;
use cairn_model::value::ValueModel;
use rusqlite::Connection;
use rustc_hash::FxHashSet;

use crate::area_scan::ScanFilter;
use crate::error::Result;
use crate::index::corrections::find_corrections;
use crate::index::item_row::{ItemRow, decode_id_prefix, get_item_bytes};
use crate::index::runs::{Period, RowKey, find_predecessors};
use crate::index::tiles::{Holding, is_owner_key};

/// Rows are held in memory in batches of about this many.
const BATCH_ROW_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowSelection {
    All,
    /// Those in `unsealed_rows`.
    Unsealed,
}

/// Takes the rows of a [`RowDivider`] that are no entries.
pub trait RowSink {
    fn accept_row(&mut self, row: RowKey, item_bytes: &[u8]) -> Result<()>;

    /// Follows each batch of `row_count` rows. It may take the entries so far from `builder`.
    fn end_batch(&mut self, builder: &mut RunBuilder, row_count: usize) -> Result<()>;
}

pub struct RowDivider<'a> {
    snapshot: &'a Connection,
    model: &'a ValueModel,
    rasterizer: Rasterizer,
    /// Only its `retractions` and `deleted_payloads` apply, and only to entries.
    filter: ScanFilter<'a>,
    pub builder: RunBuilder,
    item_row: ItemRow,
    /// Each with its id prefix and the length of its part of `item_bytes`.
    batch: Vec<(RowKey, u64, usize)>,
    item_bytes: Vec<u8>,
    /// Of the present key and period.
    payload_ids: FxHashSet<u64>,
}

/// Returns the key that contains `cell`, and has the size of `key`, which is a tile or a coarse tile.
fn find_owner_key(key: Tile, cell: Cell) -> Tile {
    // A key has all three bits set in each of the 15 digits of a cell index that it leaves out, and in no other.
    let bit_count = 3 * (key.0.trailing_ones() / 3).min(15);
    Tile(cell.0 | ((1 << bit_count) - 1))
}

impl<'a> RowDivider<'a> {
    pub fn new(snapshot: &'a Connection, model: &'a ValueModel, filter: ScanFilter<'a>) -> Self {
        let (item_row, batch, item_bytes, payload_ids) = Default::default();
        Self {
            snapshot,
            model,
            rasterizer: Rasterizer::new(model.resolution),
            filter,
            builder: RunBuilder::new(model.resolution),
            item_row,
            batch,
            item_bytes,
            payload_ids,
        }
    }

    /// Returns the number of rows of payloads. An observation is an entry only under the key of its position, and its rows
    /// under other keys are dropped, but those of a wide one name that key. Dropped too are the headers of the payloads.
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
            let (table_name, is_header) = (holding.get_table_name(), holding == Holding::Header);
            let source = match selection {
                RowSelection::All => format!("{table_name} WHERE"),
                RowSelection::Unsealed => format!(
                    "unsealed_rows CROSS JOIN {table_name} USING (tile, captured_at, arrival)
                     WHERE is_header = {is_header} AND"
                ),
            };
            let mut statement = self.snapshot.prepare_cached(&format!(
                "SELECT item, captured_at, arrival FROM {source} tile = ? AND captured_at BETWEEN ? AND ?"
            ))?;
            let mut rows = statement.query([key.0.cast_signed(), *period.start(), *period.end()])?;
            while let Some(row) = rows.next()? {
                let item_bytes = get_item_bytes(row)?;
                let (captured_at, arrival): (Timestamp, i64) = (row.get(1)?, row.get(2)?);
                self.batch.push((
                    RowKey { holding, captured_at, arrival },
                    decode_id_prefix(item_bytes)?,
                    item_bytes.len(),
                ));
                self.item_bytes.extend_from_slice(item_bytes);
                payload_count += usize::from(!is_header);
                if self.batch.len() == BATCH_ROW_COUNT {
                    self.divide_batch(key, sink)?;
                }
            }
        }
        self.divide_batch(key, sink)?;
        Ok(payload_count)
    }

    fn divide_batch(&mut self, key: Tile, sink: &mut impl RowSink) -> Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        // A retraction of a correction can be undone.
        let payloads = self.batch.iter().filter(|(row, ..)| row.holding == Holding::Payload);
        let corrections =
            find_corrections(self.snapshot, payloads.clone().map(|(_, id, _)| *id), &Retractions::default())?;
        let successors = find_predecessors(self.snapshot, payloads.map(|(row, ..)| row.arrival).collect())?;
        let (mut remaining_bytes, row_count) = (&self.item_bytes[..], self.batch.len());
        for (row, id_prefix, length) in self.batch.drain(..) {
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
                Some(cells) if self.item_row.is_correction() != predecessors.is_empty() => {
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
        self.item_bytes.clear();
        sink.end_batch(&mut self.builder, row_count)
    }
}

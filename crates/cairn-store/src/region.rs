//! Region queries: the items that cover an area, and their headers.

use cairn_model::alias::Alias;
use cairn_model::envelope::find_header_bytes;
use cairn_model::grid::{Cell, Region};
use cairn_model::item::Item;
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::headers::{HeaderArena, HeaderKey};
use crate::index::tiles::{ItemFields, list_search_tiles};
use crate::store::Store;

/// Stepping over this many rows is faster than a new search of the table.
const MAX_STEPPED_ROW_COUNT: i64 = 6;

/// What is needed to load the header of a scanned item.
struct ScannedRow {
    alias: Alias,
    id_prefix: u64,
    arrival: i64,
    /// The row's unverified copy of the header.
    header: Option<HeaderKey>,
}

/// The items that a scan accepted, indexed in that order.
#[derive(Default)]
pub struct RegionScan {
    rows: Vec<ScannedRow>,
    pub headers: HeaderArena,
}

impl RegionScan {
    pub fn get_alias(&self, index: usize) -> Alias {
        self.rows[index].alias
    }
}

impl Store {
    /// Returns the items that cover a cell of `region` and pass `filter`, one per id.
    pub fn find_items(&self, region: &Region, mut filter: impl FnMut(&Item) -> bool) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        self.scan_region(region, usize::MAX, |item| filter(item).then(|| items.push(item.clone())).is_some())?;
        Ok(items)
    }

    /// Offers the items that cover a cell of `region` to `accept_item`, but no further alias of an accepted id. Each
    /// index tile is read from its latest arrival, until `count_per_tile` are accepted.
    pub fn scan_region(
        &self,
        region: &Region,
        count_per_tile: usize,
        mut accept_item: impl FnMut(&Item) -> bool,
    ) -> Result<RegionScan> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement =
                snapshot.prepare_cached("SELECT item, arrival FROM tiles WHERE tile = ? ORDER BY arrival DESC")?;
            let (mut scan, mut ids) = (RegionScan::default(), FxHashSet::default());
            for tile in list_search_tiles(region, &fleet.model) {
                let (max_count, mask) = (scan.rows.len().saturating_add(count_per_tile), region.tiles.get(&tile));
                let is_inside = |cell: Cell| match (cell.split(), mask) {
                    ((cell_tile, offset), Some(mask)) if cell_tile == tile => mask.contains(offset),
                    _ => region.contains(cell),
                };
                let mut rows = statement.query([tile.0 as i64])?;
                while scan.rows.len() < max_count
                    && let Some(row) = rows.next()?
                {
                    // An item has a row under each tile that it covers, and an id may have several aliases.
                    let fields = ItemFields::parse(row)?;
                    if ids.contains(&fields.id_prefix) {
                        continue;
                    }
                    let item = fields.to_item(&fleet.model)?;
                    if item.cells.iter().any(is_inside) && accept_item(&item) {
                        ids.insert(item.id_prefix);
                        let (arrival, header) = (row.get(1)?, scan.headers.insert(fields.header));
                        scan.rows.push(ScannedRow { alias: item.alias, id_prefix: item.id_prefix, arrival, header });
                    }
                }
            }
            Ok(scan)
        })
    }

    /// Verifies the headers of the items at `indexes`, and returns their keys in `scan.headers`, in order. A header that
    /// the scan did not supply is read now, and its key is `None` if the whole payload is no longer held.
    pub fn load_headers(&self, scan: &mut RegionScan, indexes: &[usize]) -> Result<Vec<Option<HeaderKey>>> {
        let RegionScan { rows: scanned_rows, headers } = scan;
        let (mut is_listed, mut keys, mut unread) =
            (vec![false; scanned_rows.len()], vec![None; scanned_rows.len()], Vec::new());
        indexes.iter().for_each(|index| is_listed[*index] = true);
        // In the order of the scan, memory is read sequentially.
        for ((scanned, key), _) in scanned_rows.iter().zip(&mut keys).zip(is_listed).filter(|(_, is_listed)| *is_listed)
        {
            *key = scanned.header.filter(|key| headers.verify_header(*key, scanned.id_prefix));
            if key.is_none() {
                unread.push((scanned, key));
            }
        }
        let mut insert_header = |envelope: &[u8], id_prefix| {
            headers.insert(find_header_bytes(envelope)?).filter(|key| headers.verify_header(*key, id_prefix))
        };
        // In arrival order, consecutive reads share pages.
        unread.sort_unstable_by_key(|(scanned, _)| scanned.arrival);
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement = snapshot.prepare_cached("SELECT arrival, envelope FROM payloads WHERE arrival >= ?")?;
            for mut run in unread.chunk_by_mut(|left, right| right.0.arrival - left.0.arrival <= MAX_STEPPED_ROW_COUNT)
            {
                let mut rows = statement.query([run[0].0.arrival])?;
                while let Some((scanned, key)) = run.first_mut()
                    && let Some(row) = rows.next()?
                {
                    if row.get::<_, i64>(0)? >= scanned.arrival {
                        **key = insert_header(row.get_ref(1)?.as_blob().unwrap_or_default(), scanned.id_prefix);
                        run = &mut run[1..];
                    }
                }
            }
            Ok(())
        })?;
        // What remains is deleted, follows a deleted row, or has an envelope that is damaged or too long for the index.
        for (scanned, key) in unread.into_iter().filter(|(_, key)| key.is_none()) {
            let envelope = self.read_envelopes([scanned.alias])?.pop().flatten();
            *key = envelope.and_then(|envelope| insert_header(envelope.as_bytes(), scanned.id_prefix));
        }
        Ok(indexes.iter().map(|index| keys[*index]).collect())
    }
}

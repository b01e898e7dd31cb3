//! Reads of the items that touch a set of cells. Queries use `area_scan`, which also tests exact footprints.
//!
//! The `cells` of these items are complete only within the region, so that a wide footprint costs no more than the region.

use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::query_area::Clipper;
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::index::item_row::ItemRow;
use crate::index::tiles::list_search_keys;
use crate::store::Store;

impl Store {
    /// Returns the items that touch a cell of `region` and pass `filter`, one per id.
    pub fn find_items(&self, region: &Region, mut filter: impl FnMut(&Item) -> bool) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        self.scan_region(region, usize::MAX, |item| filter(item).then(|| items.push(item.clone())).is_some())?;
        Ok(items)
    }

    /// Offers the items that touch a cell of `region` to `accept_item`, but no further alias of an accepted id. Each
    /// key of the index is read from its latest capture, until `count_per_key` are accepted.
    pub fn scan_region(
        &self,
        region: &Region,
        count_per_key: usize,
        mut accept_item: impl FnMut(&Item) -> bool,
    ) -> Result<()> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement = snapshot
                .prepare_cached("SELECT item, captured_at FROM tiles WHERE tile = ? ORDER BY captured_at DESC")?;
            let mut clipper = Clipper::new(region, fleet.model.resolution);
            let mut item_row = ItemRow::default();
            let mut accepted_ids = FxHashSet::default();
            for key in list_search_keys(region, fleet.model.resolution) {
                let max_count = accepted_ids.len().saturating_add(count_per_key);
                let mut rows = statement.query([key.0 as i64])?;
                while accepted_ids.len() < max_count
                    && let Some(row) = rows.next()?
                {
                    item_row.load(row)?;
                    // An item has a row under each of its keys, and an id may have several aliases.
                    if accepted_ids.contains(&item_row.id_prefix()) {
                        continue;
                    }
                    let item = item_row.to_clipped_item(&fleet.model, &mut clipper)?;
                    if item.cells.overlaps(region) && accept_item(&item) {
                        accepted_ids.insert(item.id_prefix);
                    }
                }
            }
            Ok(())
        })
    }
}

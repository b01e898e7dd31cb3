//! Reads of the whole items that cover a set of cells. Queries use `area_scan`, which also tests exact footprints.

use cairn_model::grid::Region;
use cairn_model::item::Item;
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::index::item_row::{ItemDecoder, decode_id_prefix, get_item_bytes};
use crate::index::tiles::list_search_keys;
use crate::store::Store;

impl Store {
    /// Returns the items that cover a cell of `region` and pass `filter`, one per id.
    pub fn find_items(&self, region: &Region, mut filter: impl FnMut(&Item) -> bool) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        self.scan_region(region, usize::MAX, |item| filter(item).then(|| items.push(item.clone())).is_some())?;
        Ok(items)
    }

    /// Offers the items that cover a cell of `region` to `accept_item`, but no further alias of an accepted id. Each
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
            let mut statement =
                snapshot.prepare_cached("SELECT item FROM tiles WHERE tile = ? ORDER BY captured_at DESC")?;
            let mut decoder = ItemDecoder::new(&fleet.model);
            let mut accepted_ids = FxHashSet::default();
            for key in list_search_keys(region, fleet.model.resolution) {
                let max_count = accepted_ids.len().saturating_add(count_per_key);
                let mut rows = statement.query([key.0 as i64])?;
                while accepted_ids.len() < max_count
                    && let Some(row) = rows.next()?
                {
                    // An item has a row under each of its keys, and an id may have several aliases.
                    if accepted_ids.contains(&decode_id_prefix(get_item_bytes(row)?)?) {
                        continue;
                    }
                    let item = decoder.decode_item(row)?;
                    if item.cells.overlaps(region) && accept_item(&item) {
                        accepted_ids.insert(item.id_prefix);
                    }
                }
            }
            Ok(())
        })
    }
}

//! Reads of the items that touch a set of cells, and of the newest capture of an area. Queries use `area_scan`.
//!
//! The `cells` of these items are complete only within the region, so that a wide footprint costs no more than the region.

use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::query_area::{Clipper, Matcher, QueryArea};
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::index::item_row::{ItemRow, decode_id_prefix, get_item_bytes};
use crate::index::tiles::{Holding, list_search_keys};
use crate::store::Store;

impl Store {
    /// Returns the items that touch a cell of `region` and pass `filter`, one per id.
    pub fn find_items(&self, region: &Region, mut filter: impl FnMut(&Item) -> bool) -> Result<Vec<Item>> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement = snapshot
                .prepare_cached("SELECT item, captured_at FROM tiles WHERE tile = ? ORDER BY captured_at DESC")?;
            let mut clipper = Clipper::new(region, fleet.model.resolution);
            let mut item_row = ItemRow::default();
            let (mut items, mut accepted_ids) = (Vec::new(), FxHashSet::default());
            for key in list_search_keys(region, fleet.model.resolution) {
                let mut rows = statement.query([key.0 as i64])?;
                while let Some(row) = rows.next()? {
                    item_row.load(row)?;
                    // An item has a row under each of its keys, and an id may have several aliases.
                    if accepted_ids.contains(&item_row.id_prefix()) {
                        continue;
                    }
                    let item = item_row.to_clipped_item(&fleet.model, &mut clipper)?;
                    if item.cells.overlaps(region) && filter(&item) {
                        accepted_ids.insert(item.id_prefix);
                        items.push(item);
                    }
                }
            }
            Ok(items)
        })
    }

    /// Returns the id prefixes of the table's headers that touch a cell of `region`, and of some others, with repeats.
    pub(crate) fn list_header_prefixes(&self, region: &Region) -> Result<Vec<u64>> {
        let keys = list_search_keys(region, self.volume().get_fleet().model.resolution);
        self.read_index(|connection| {
            let sql = format!("SELECT item FROM {} WHERE tile = ?", Holding::Header.get_table_name());
            let (mut statement, mut prefixes) = (connection.prepare_cached(&sql)?, Vec::new());
            for key in &keys {
                let mut rows = statement.query([key.0 as i64])?;
                while let Some(row) = rows.next()? {
                    prefixes.push(decode_id_prefix(get_item_bytes(row)?)?);
                }
            }
            Ok(prefixes)
        })
    }

    /// Returns the latest capture time within `period` of the payloads and headers that match `area`, have a kind of
    /// `fleet` and are not retracted. Each key of the index is read from its latest capture, down to its first match.
    pub fn find_newest_capture(
        &self,
        area: &QueryArea,
        fleet: &Fleet,
        period: RangeInclusive<Timestamp>,
    ) -> Result<Option<Timestamp>> {
        let keys = list_search_keys(area.search_region(), area.resolution());
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let (mut matcher, mut item_row, mut newest_at) = (Matcher::new(area), ItemRow::default(), None);
            for holding in [Holding::Payload, Holding::Header] {
                let mut statement = snapshot.prepare_cached(&format!(
                    "SELECT item, captured_at FROM {} WHERE tile = ? AND captured_at BETWEEN ? AND ?
                     ORDER BY captured_at DESC",
                    holding.get_table_name()
                ))?;
                for key in &keys {
                    let mut rows =
                        statement.query([key.0 as i64, newest_at.unwrap_or(*period.start()), *period.end()])?;
                    while let Some(row) = rows.next()? {
                        item_row.load(row)?;
                        if item_row.find_kind(&fleet.model).is_some()
                            && !item_row.is_retracted(&fleet.retractions)
                            && let Some((item, _)) = item_row.to_matching_item(&fleet.model, &mut matcher)?
                        {
                            newest_at = Some(item.captured_at);
                            break;
                        }
                    }
                }
            }
            Ok(newest_at)
        })
    }
}

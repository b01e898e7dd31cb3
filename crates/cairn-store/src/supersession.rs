//! The held scans that corrections supersede, and the scans that those may have made redundant.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::query_area::compute_search_region;
use cairn_model::shape::Rasterizer;
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::index::corrections::find_corrections;
use crate::store::Store;

impl Store {
    /// Returns the whole payloads of kinds that are not distinct which have a correction that is effective at `now`.
    /// It reads every correction.
    pub fn collect_superseded_scans(&self, now: Timestamp) -> Result<AliasSet> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement = snapshot.prepare_cached(
                "SELECT id_prefix, stream, sequence, kind FROM (SELECT DISTINCT predecessor FROM corrections)
                 CROSS JOIN payloads ON id_prefix = predecessor WHERE chunks IS NULL",
            )?;
            let mut scans = Vec::new();
            for row in statement.query_map([], |row| <(i64, i64, u32, String)>::try_from(row))? {
                let (id_prefix, stream, sequence, kind) = row?;
                if !fleet.model.is_distinct(fleet.model.find_kind(&kind)) {
                    scans.push((
                        id_prefix.cast_unsigned(),
                        Alias { stream: StreamId(stream.cast_unsigned()), sequence },
                    ));
                }
            }
            let corrections = find_corrections(&snapshot, scans.iter().map(|scan| scan.0), &fleet.retractions)?;
            let effective = corrections.iter().filter(|correction| correction.is_effective(now));
            let superseded: FxHashSet<_> = effective.map(|correction| correction.predecessor_prefix).collect();
            Ok(scans.into_iter().filter(|scan| superseded.contains(&scan.0)).map(|scan| scan.1).collect())
        })
    }

    /// Returns the items of `aliases`, and those of their kinds that may share ground with them. Returns `None` if either are
    /// more than `max_count`.
    pub fn load_overlapping_items(&self, aliases: &AliasSet, max_count: usize) -> Result<Option<Vec<Arc<Item>>>> {
        if aliases.len() > max_count as u64 {
            return Ok(None);
        }
        let items = self.load_items(aliases)?;
        let mut region = Region::default();
        let mut rasterizer = Rasterizer::new(self.volume().get_fleet().model.resolution);
        for item in &items {
            region.insert_all(&compute_search_region(&item.get_footprint().to_shape(), &mut rasterizer));
            region.insert_all(&item.cells.iter().collect());
        }
        let kinds: FxHashSet<_> = items.iter().map(|item| item.kind).collect();
        let mut match_count = 0;
        let found = self.find_items(&region, |item| {
            match_count += usize::from(kinds.contains(&item.kind));
            kinds.contains(&item.kind) && match_count <= max_count
        })?;
        if match_count > max_count {
            return Ok(None);
        }
        self.load_items(&found.iter().map(|item| item.alias).chain(aliases.iter()).collect()).map(Some)
    }
}

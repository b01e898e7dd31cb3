//! Keeps a forecast from asking for kinds that a robot's intents exclude.
//!
//! A target of a forecast has no kinds. Instead, the forecast reports the highest level as held wherever a kind is not
//! needed, which senders of every release understand.

use std::collections::BTreeMap;

use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, Tile};
use cairn_model::record_body::{EncodedTile, Forecast, HeldLevels};
use cairn_model::value::KindSet;

use super::demand::Target;

/// `forecast` encodes the first of `targets`, in order.
pub fn exclude_kinds(forecast: &mut Forecast, targets: &[Target], fleet: &Fleet) {
    let mut tiles: BTreeMap<Tile, Vec<(CellMask, KindSet)>> = BTreeMap::new();
    for (encoded, target) in forecast.targets.iter().zip(targets) {
        for (tile, mask) in encoded.tiles.iter().map(EncodedTile::to_mask) {
            tiles.entry(tile).or_default().push((mask, target.kinds));
        }
    }
    for (tile, entries) in tiles {
        for kind_index in 0..fleet.model.kinds.len() {
            let mut needed = CellMask::default();
            let mut excluded = CellMask::default();
            for (mask, kinds) in &entries {
                let union = if kinds.contains_index(kind_index) { &mut needed } else { &mut excluded };
                union.0.iter_mut().zip(mask.0).for_each(|(word, added)| *word |= added);
            }
            excluded.0.iter_mut().zip(needed.0).for_each(|(word, removed)| *word &= !removed);
            if excluded != CellMask::default() {
                let levels = vec![u8::MAX; excluded.count_cells()].into();
                forecast.holdings.push(HeldLevels {
                    cells: EncodedTile::new(tile, &excluded),
                    kind: kind_index as u32,
                    levels,
                });
            }
        }
    }
}

//! What each held item is worth keeping: its gain over the items that are better per byte, under the known demand.

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::grid::{CellMask, Position, Tile};
use cairn_model::item::Item;
use cairn_model::record_body::Demand;
use rustc_hash::FxHashMap;

use super::demand::{RobotDemand, TileWeights};
use super::index::{TileIndex, iter_tiles};
use super::need::TileNeed;
use super::selection::{HeldItems, SelectionBuilder};
use super::track::LocalFrame;
use crate::context::Context;

/// The weight of ground that no forecast names.
const UNFORECAST_WEIGHT: f32 = 0.0001;
const JOB_TILE_COUNT: usize = 16;

pub type Gains = FxHashMap<Alias, f32>;

/// Adds the rest of the fleet's demand for `tile`, which is near `position`: `weight` inside named areas, and the
/// background share elsewhere.
pub fn add_prior_demand(context: &Context, need: &mut TileNeed, tile: Tile, position: Position, weight: f32) {
    let fleet = context.fleet();
    let background = if fleet.areas.is_empty() { 1.0 } else { context.tuning().background_demand };
    need.add_demand(&CellMask::FULL, weight * background);
    let tile_width_m = 50.0 * fleet.model.resolution.edge_length_m();
    for (_, index) in LocalFrame::new(position).iter_areas_within(&fleet.areas, tile_width_m) {
        if let Some(mask) = fleet.areas[index as usize].get_region().tiles.get(&tile) {
            need.add_demand(mask, weight);
        }
    }
}

/// The demand under which a node values what it holds.
pub struct KnownDemand {
    weights: TileWeights,
    /// Whether ground that no forecast names counts for more inside named areas.
    prefers_named_areas: bool,
}

impl KnownDemand {
    /// Returns a robot's own demand.
    pub fn for_robot(weights: TileWeights) -> Self {
        Self { weights, prefers_named_areas: true }
    }

    /// Returns the sum of the robots' `demands`.
    pub fn for_fleet<'a>(demands: impl Iterator<Item = &'a Demand>) -> Self {
        let mut weights = TileWeights::new();
        for demand in demands {
            let forecast = RobotDemand::from_targets(demand.decode_targets());
            for tile in forecast.iter_tiles() {
                weights.entry(tile).or_default().extend(forecast.iter_weights(tile, 0.0));
            }
        }
        Self { weights, prefers_named_areas: false }
    }

    /// Returns the gains of the items in every tile that has a member of `cache`. An item that is absent adds nothing.
    pub fn compute_cache_gains(&self, context: &Context, index: &TileIndex, cache: &AliasSet) -> Gains {
        let mut tiles = index.list_tiles();
        tiles.retain(|tile| index.get_candidates(*tile).iter().any(|candidate| cache.contains(candidate.alias())));
        self.compute_gains(context, index, &tiles)
    }

    pub fn compute_item_gain(&self, context: &Context, index: &TileIndex, item: &Item) -> f32 {
        self.compute_gains(context, index, &Vec::from_iter(iter_tiles(item))).get(&item.alias).copied().unwrap_or(0.0)
    }

    fn compute_gains(&self, context: &Context, index: &TileIndex, tiles: &[Tile]) -> Gains {
        let parts = context.map_chunks(tiles, JOB_TILE_COUNT, |tiles| self.list_gains(context, index, tiles));
        let mut gains = Gains::default();
        gains.reserve(parts.iter().map(Vec::len).sum());
        parts.into_iter().flatten().for_each(|(alias, gain)| *gains.entry(alias).or_default() += gain);
        gains
    }

    /// An item that spans tiles has an entry for each.
    fn list_gains(&self, context: &Context, index: &TileIndex, tiles: &[Tile]) -> Vec<(Alias, f32)> {
        let mut gains = Vec::new();
        for &tile in tiles {
            let mut builder = SelectionBuilder::for_receiver(&context.config, context.now, index, u64::MAX);
            builder.add_tile(tile, &HeldItems::NONE, |need| {
                if self.prefers_named_areas {
                    let position = index.get_candidates(tile)[0].item.position;
                    add_prior_demand(context, need, tile, position, UNFORECAST_WEIGHT);
                } else {
                    need.add_demand(&CellMask::FULL, UNFORECAST_WEIGHT);
                }
                self.weights.get(&tile).into_iter().flatten().for_each(|(mask, weight)| need.add_demand(mask, *weight));
            });
            gains.extend(builder.build().map(|selected| (selected.alias, selected.gain)));
        }
        gains
    }
}

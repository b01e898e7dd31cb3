//! What each held item is worth keeping: its gain over the items that are better per byte, under the known demand.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, Position, Region, Tile};
use cairn_model::item::Item;
use cairn_model::record_body::{Demand, Forecast};
use prost::Message as _;
use rustc_hash::FxHashMap;

use super::demand::Target;
use super::index::{TileIndex, iter_tiles};
use super::need::TileNeed;
use super::selection::{HeldItems, SelectionBuilder};
use super::track::LocalFrame;
use crate::context::Context;

/// The weight of ground that no forecast names.
const UNFORECAST_WEIGHT: f32 = 0.0001;
const JOB_TILE_COUNT: usize = 16;

pub type Gains = FxHashMap<Alias, f32>;

/// The masks and weights of the demand in each tile.
type TileWeights = FxHashMap<Tile, Vec<(CellMask, f32)>>;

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
    /// The weight of each named area, by index.
    areas: BTreeMap<u32, f32>,
    regions: Vec<(Arc<Region>, f32)>,
    /// Whether ground that no forecast names counts for more inside named areas.
    prefers_named_areas: bool,
}

impl KnownDemand {
    /// Returns a robot's own demand.
    pub fn for_robot(targets: Vec<Target>) -> Self {
        Self { prefers_named_areas: true, ..Self::from_targets(targets.into_iter()) }
    }

    /// Returns the sum of the robots' `demands`.
    pub fn for_fleet<'a>(demands: impl Iterator<Item = &'a Demand>) -> Self {
        let targets = demands.flat_map(|demand| Forecast::decode(demand.forecast.clone()).unwrap_or_default().targets);
        Self::from_targets(targets.filter_map(|target| Target::decode(&target)))
    }

    fn from_targets(targets: impl Iterator<Item = Target>) -> Self {
        let mut demand = Self { areas: BTreeMap::new(), regions: Vec::new(), prefers_named_areas: false };
        for target in targets {
            let weight = target.compute_weight();
            match (target.region, target.area) {
                (Some(region), _) => demand.regions.push((region, weight)),
                (None, Some(index)) => *demand.areas.entry(index).or_default() += weight,
                (None, None) => {}
            }
        }
        demand
    }

    fn collect_tile_weights(&self, fleet: &Fleet) -> TileWeights {
        let areas = self
            .areas
            .iter()
            .filter_map(|(index, weight)| Some((fleet.areas.get(*index as usize)?.get_region(), *weight)));
        let mut weights = TileWeights::default();
        for (region, weight) in areas.chain(self.regions.iter().map(|(region, weight)| (region, *weight))) {
            region.tiles.iter().for_each(|(tile, mask)| weights.entry(*tile).or_default().push((*mask, weight)));
        }
        weights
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
        let weights = self.collect_tile_weights(context.fleet());
        let parts = context.map_chunks(tiles, JOB_TILE_COUNT, |tiles| self.list_gains(context, index, &weights, tiles));
        let mut gains = Gains::default();
        gains.reserve(parts.iter().map(Vec::len).sum());
        parts.into_iter().flatten().for_each(|(alias, gain)| *gains.entry(alias).or_default() += gain);
        gains
    }

    /// An item that spans tiles has an entry for each.
    fn list_gains(
        &self,
        context: &Context,
        index: &TileIndex,
        weights: &TileWeights,
        tiles: &[Tile],
    ) -> Vec<(Alias, f32)> {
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
                weights.get(&tile).into_iter().flatten().for_each(|(mask, weight)| need.add_demand(mask, *weight));
            });
            gains.extend(builder.build().map(|selected| (selected.alias, selected.gain)));
        }
        gains
    }
}

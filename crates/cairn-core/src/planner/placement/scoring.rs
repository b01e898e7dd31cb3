//! The scores of one tile's observations, summed over the robots that a satellite will pass.

use std::cell::LazyCell;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};
use cairn_model::prefetch::prefetch_shared;

use super::auction::TileScore;
use super::holders::Holders;
use super::layers::{KindLayers, Layer, LayerCell, TileLayers};
use super::receiver::Receiver;
use crate::planner::holdings::TileLevels;
use crate::planner::level::{LevelScale, get_level_values};
use crate::planner::score::to_score;

/// A predicted demand is scored only if it is among this many of the tile's weightiest, which bounds a busy tile's cost.
const MAX_DEMAND_COUNT: usize = 12;
/// It must also have this share of the tile's weight, unless it is the weightiest.
const MIN_WEIGHT_SHARE: f32 = 0.03;

/// The cells of one target of one receiver in one tile.
pub struct TileDemand<'a> {
    pub receiver: &'a Receiver,
    pub target_index: usize,
    pub mask: &'a CellMask,
    pub weight: f32,
    pub is_predicted: bool,
}

pub struct TileScorer<'a> {
    pub fleet: &'a Fleet,
    pub holders: &'a Holders,
    pub scale: &'a LevelScale,
    /// What the satellite holds or is being sent.
    pub carried: &'a AliasSet,
    /// The lowest score that is of interest, and the same for a tile that only predictions name.
    pub price: f32,
    pub predicted_price: f32,
}

impl TileScorer<'_> {
    /// Returns the candidates that score at least the price, and any share of the score of those that span tiles.
    /// `demands` are those of one tile, by descending weight.
    pub fn score_tile(&self, tile: Tile, layers: &TileLayers, demands: &[TileDemand<'_>]) -> Vec<TileScore> {
        layers.kinds.iter().for_each(KindLayers::prefetch_layers);
        let total_weight: f32 = demands.iter().map(|demand| demand.weight).sum();
        let price = if demands.iter().all(|demand| demand.is_predicted) {
            self.price.max(self.predicted_price)
        } else {
            self.price
        };
        let is_scored = |(rank, demand): &(usize, &TileDemand<'_>)| {
            let is_weighty = *rank < MAX_DEMAND_COUNT && demand.weight >= MIN_WEIGHT_SHARE * total_weight;
            *rank == 0 || is_weighty || !demand.is_predicted
        };
        let demands: Vec<_> = demands.iter().enumerate().filter(is_scored).map(|(_, demand)| demand).collect();
        // The scored demands stand for the others too.
        let weight_factor = total_weight / demands.iter().map(|demand| demand.weight).sum::<f32>();
        let demanded =
            CellMask(std::array::from_fn(|index| demands.iter().fold(0, |word, demand| word | demand.mask.0[index])));

        let kind_count = self.fleet.model.kinds.len();
        // By demand and kind.
        let held_levels = LazyCell::new(|| {
            let mut levels = vec![[0; TILE_CELL_COUNT]; demands.len() * kind_count];
            for (demand, levels_by_kind) in demands.iter().zip(levels.chunks_mut(kind_count)) {
                demand.receiver.demand.holdings().raise_levels(levels_by_kind, tile, self.scale);
            }
            levels
        });
        // Most layers gain nothing. The items and holders of the others are read in later loops, so that their cache misses overlap.
        let (mut gaining_layers, mut gains) = (Vec::new(), Vec::new());
        for kind in &layers.kinds {
            let top_level = self.scale.to_level(kind.kind_index, kind.top_key);
            let top_value =
                get_level_values()[usize::from(top_level)] * self.fleet.model.kinds[kind.kind_index].weight as f32;
            let min_relative_score = price / (top_value * total_weight);
            let affordable = kind.iter_layers().take_while(|(layer, _)| layer.relative_score >= min_relative_score);
            let is_demanded = |cells: &[LayerCell]| cells.iter().any(|cell| demanded.contains(cell.offset));
            for (layer, cells) in affordable.filter(|(_, cells)| is_demanded(cells)) {
                let levels = held_levels[kind.kind_index..].iter().step_by(kind_count);
                let (level, first_index) = (self.scale.to_level(kind.kind_index, layer.key), gains.len());
                for (demand, held_levels) in demands.iter().zip(levels) {
                    let gain = compute_gain(level, cells, demand.mask, held_levels);
                    if gain > 0.0 {
                        gains.push((*demand, gain * demand.weight * demand.receiver.kind_weights[kind.kind_index]));
                    }
                }
                if gains.len() > first_index {
                    prefetch_shared(&layer.item);
                    gaining_layers.push((layer, first_index..gains.len()));
                }
            }
        }
        let compute_score = |layer: &Layer, gain: f32| {
            let score = to_score(gain * weight_factor * layer.priority, layer.item.size_bytes);
            (score > 0.0 && (score >= price || layer.spans_tiles)).then_some(score)
        };
        // Other holders only lower a score.
        gaining_layers.retain(|(layer, indexes)| {
            compute_score(layer, gains[indexes.clone()].iter().map(|(_, gain)| gain).sum()).is_some()
                && !self.carried.contains(layer.item.alias)
        });
        self.holders.prefetch_masks(gaining_layers.iter().map(|(layer, _)| layer.item.alias));
        let scores = gaining_layers.iter().filter_map(|(layer, indexes)| {
            let Layer { item, spans_tiles, .. } = layer;
            let holders = self.holders.get_mask(item.alias);
            let lacking = gains[indexes.clone()].iter().filter(|(demand, _)| !demand.receiver.has_captured_since(item));
            let uncovered = lacking
                .map(|(demand, gain)| gain * demand.receiver.compute_uncovered_share(demand.target_index, holders));
            let score = compute_score(layer, uncovered.sum())?;
            Some(TileScore {
                score,
                item: item.clone(),
                alias: item.alias,
                size_bytes: item.size_bytes,
                spans_tiles: *spans_tiles,
            })
        });
        scores.collect()
    }
}

/// Returns what the `cells` of a layer at `level` add, within `mask`, to a robot's `held_levels`.
fn compute_gain(level: u8, cells: &[LayerCell], mask: &CellMask, held_levels: &TileLevels) -> f32 {
    let values = get_level_values();
    let compute_cell_gain = |cell: &LayerCell| {
        let floor = level.saturating_sub(cell.level_count).max(held_levels[usize::from(cell.offset)]);
        f32::from(mask.contains(cell.offset)) * (values[usize::from(level)] - values[usize::from(floor)]).max(0.0)
    };
    cells.iter().map(compute_cell_gain).sum()
}

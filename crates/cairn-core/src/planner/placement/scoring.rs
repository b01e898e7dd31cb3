//! The scores of one tile's observations, summed over the robots that a satellite will pass.

use std::cell::LazyCell;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};

use super::auction::TileScore;
use super::holders::Holders;
use super::layers::{Layer, LayerCell, TileLayers};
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
        let mut scores = Vec::new();
        for kind in &layers.kinds {
            let top_level = self.scale.to_level(kind.kind_index, kind.top_key);
            let top_value =
                get_level_values()[usize::from(top_level)] * self.fleet.model.kinds[kind.kind_index].weight as f32;
            let min_relative_score = price / (top_value * total_weight);
            let affordable = kind.iter_layers().take_while(|(layer, _)| layer.relative_score >= min_relative_score);
            let is_demanded = |cells: &[LayerCell]| cells.iter().any(|cell| demanded.contains(cell.offset));
            for (layer, cells) in affordable.filter(|(_, cells)| is_demanded(cells)) {
                let levels = held_levels[kind.kind_index..].iter().step_by(kind_count);
                let gain = self.compute_gain(kind.kind_index, layer, cells, demands.iter().copied().zip(levels));
                if gain == 0.0 {
                    continue;
                }
                let Layer { item, priority, spans_tiles, .. } = layer;
                let (alias, size_bytes) = (item.alias, item.size_bytes);
                let score = to_score(gain * weight_factor * priority, size_bytes);
                if score > 0.0 && (score >= price || *spans_tiles) && !self.carried.contains(alias) {
                    scores.push(TileScore { score, item: item.clone(), alias, size_bytes, spans_tiles: *spans_tiles });
                }
            }
        }
        scores
    }

    /// Returns what the `cells` of `layer` are expected to gain for `demands`, each with the levels that its robot holds.
    fn compute_gain<'a>(
        &self,
        kind_index: usize,
        layer: &Layer,
        cells: &[LayerCell],
        demands: impl Iterator<Item = (&'a TileDemand<'a>, &'a TileLevels)>,
    ) -> f32 {
        let values = get_level_values();
        let level = self.scale.to_level(kind_index, layer.key);
        // Most layers gain nothing.
        let holders = LazyCell::new(|| self.holders.get_mask(layer.item.alias));
        let mut total_gain = 0.0;
        for (TileDemand { receiver, target_index, mask, weight, .. }, held_levels) in demands {
            let mut gain = 0.0;
            for cell in cells {
                let floor = level.saturating_sub(cell.level_count).max(held_levels[usize::from(cell.offset)]);
                let cell_gain = (values[usize::from(level)] - values[usize::from(floor)]).max(0.0);
                gain += f32::from(mask.contains(cell.offset)) * cell_gain;
            }
            if gain > 0.0 && !receiver.has_captured_since(&layer.item) {
                let share = receiver.compute_uncovered_share(*target_index, *holders);
                total_gain += gain * weight * receiver.kind_weights[kind_index] * share;
            }
        }
        total_gain
    }
}

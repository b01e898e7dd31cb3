//! The scores of one tile's observations, summed over the robots that a satellite will pass.

use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};

use super::holders::{CarrierMask, Holders};
use super::layers::{Layer, TileLayers};
use super::receiver::Receiver;
use crate::planner::index::Candidate;
use crate::planner::level::{LevelScale, get_level_values};
use crate::planner::score::to_score;

/// A predicted demand is scored only if it is among this many of the tile's weightiest, which bounds a busy tile's cost.
const MAX_DEMAND_COUNT: usize = 12;
/// It must also have this share of the tile's weight, unless it is the weightiest.
const MIN_WEIGHT_SHARE: f32 = 0.03;

/// The cells of one target of one receiver in one tile.
pub struct TileDemand<'a> {
    pub tile: Tile,
    pub receiver: &'a Receiver,
    pub target_index: usize,
    pub mask: &'a CellMask,
    pub weight: f32,
}

/// A layer whose score may reach the price.
struct OpenLayer<'a> {
    layer: &'a Layer,
    level: u8,
    /// Looked up on first use, because most layers gain nothing.
    holders: Option<CarrierMask>,
    gain: f32,
}

pub struct TileScorer<'a> {
    pub fleet: &'a Fleet,
    pub holders: &'a Holders,
    pub scale: &'a LevelScale,
    /// The lowest score that is of interest, and the same for a tile that only predictions name.
    pub price: f32,
    pub predicted_price: f32,
}

impl TileScorer<'_> {
    /// Returns the candidates that score at least the price, and any share of the score of those that span tiles.
    /// `demands` are those of one tile, by descending weight.
    pub fn score_tile<'a>(&self, layers: &'a TileLayers, demands: &[TileDemand<'_>]) -> Vec<(f32, &'a Candidate)> {
        let total_weight: f32 = demands.iter().map(|demand| demand.weight).sum();
        let is_predicted = |demand: &TileDemand<'_>| demand.receiver.demand.is_predicted(demand.target_index);
        let price = if demands.iter().all(is_predicted) { self.price.max(self.predicted_price) } else { self.price };
        let is_scored = |(rank, demand): &(usize, &TileDemand<'_>)| {
            let is_weighty = *rank < MAX_DEMAND_COUNT && demand.weight >= MIN_WEIGHT_SHARE * total_weight;
            *rank == 0 || is_weighty || !is_predicted(demand)
        };
        let demands: Vec<_> = demands.iter().enumerate().filter(is_scored).map(|(_, demand)| demand).collect();
        // The scored demands stand for the others too.
        let weight_factor = total_weight / demands.iter().map(|demand| demand.weight).sum::<f32>();
        let demanded =
            CellMask(std::array::from_fn(|index| demands.iter().fold(0, |word, demand| word | demand.mask.0[index])));

        let mut scores = Vec::new();
        for kind in &layers.kinds {
            let top_level = self.scale.to_level(kind.kind_index, kind.top_key);
            let top_value =
                get_level_values()[usize::from(top_level)] * self.fleet.model.kinds[kind.kind_index].weight as f32;
            let min_relative_score = price / (top_value * total_weight);
            let affordable = kind.layers.iter().take_while(|layer| layer.relative_score >= min_relative_score);
            let mut open: Vec<_> = affordable
                .filter(|layer| layers.get_cells(layer).iter().any(|cell| demanded.contains(cell.offset)))
                .map(|layer| {
                    let level = self.scale.to_level(kind.kind_index, layer.candidate.key);
                    OpenLayer { layer, level, holders: None, gain: 0.0 }
                })
                .collect();
            if open.is_empty() {
                continue;
            }
            for demand in &demands {
                self.add_gains(layers, kind.kind_index, demand, &mut open);
            }
            for OpenLayer { layer: Layer { candidate, .. }, gain, .. } in open {
                let score = to_score(gain * weight_factor * candidate.priority, candidate.size_bytes);
                if score > 0.0 && (score >= price || candidate.spans_tiles()) {
                    scores.push((score, candidate));
                }
            }
        }
        scores
    }

    /// Adds to each of `open` what it is expected to gain for `demand`.
    fn add_gains(&self, layers: &TileLayers, kind_index: usize, demand: &TileDemand<'_>, open: &mut [OpenLayer<'_>]) {
        let values = get_level_values();
        let receiver = demand.receiver;
        let mut held_levels = [0; TILE_CELL_COUNT];
        receiver.demand.read_levels(demand.tile, kind_index, self.scale, &mut held_levels);
        let weight = demand.weight * receiver.kind_weights[kind_index];
        for entry in open {
            let value = values[usize::from(entry.level)];
            let mut gain = 0.0;
            for cell in layers.get_cells(entry.layer) {
                let floor = entry.level.saturating_sub(cell.level_count).max(held_levels[usize::from(cell.offset)]);
                gain += f32::from(demand.mask.contains(cell.offset)) * (value - values[usize::from(floor)]).max(0.0);
            }
            let candidate = &entry.layer.candidate;
            if gain > 0.0 && !receiver.has_captured_since(candidate) {
                let holders = *entry.holders.get_or_insert_with(|| self.holders.get_mask(candidate.alias()));
                entry.gain += gain * weight * receiver.compute_uncovered_share(demand.target_index, holders);
            }
        }
    }
}

//! What one receiver needs in one tile.

use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};

use super::index::Candidate;
use super::level::LevelScale;

pub struct TileNeed {
    /// By cell: the chance that this copy is what puts the cell on board before an entry.
    pub weights: [f32; TILE_CELL_COUNT.next_multiple_of(8)],
    /// By kind and cell: what the receiver holds or will get, on `scale`.
    pub levels: Vec<[u8; TILE_CELL_COUNT]>,
    pub scale: LevelScale,
    /// While this is false, `weights` and `levels` are zero.
    pub has_demand: bool,
}

impl TileNeed {
    pub fn new(scale: LevelScale, kind_count: usize) -> Self {
        Self { weights: [0.0; _], levels: vec![[0; TILE_CELL_COUNT]; kind_count], scale, has_demand: false }
    }

    pub fn clear(&mut self) {
        if std::mem::take(&mut self.has_demand) {
            self.weights.fill(0.0);
            self.levels.as_flattened_mut().fill(0);
        }
    }

    pub fn add_demand(&mut self, mask: &CellMask, weight: f32) {
        if weight > 0.0 {
            self.has_demand = true;
            // This form has no branch per cell, so it compiles to vector instructions.
            let bytes = mask.0.map(u64::to_le_bytes);
            for (weights, byte) in self.weights.as_chunks_mut::<8>().0.iter_mut().zip(bytes.as_flattened()) {
                for (bit, sum) in weights.iter_mut().enumerate() {
                    *sum += if u32::from(*byte) & 1 << bit == 0 { 0.0 } else { weight };
                }
            }
        }
    }

    /// Notes that the receiver holds or will get `candidate`, if that matters and `is_held` returns true.
    pub fn add_held_item(&mut self, tile: Tile, candidate: &Candidate, is_held: impl FnOnce() -> bool) {
        let level = self.scale.to_level(candidate.kind_index(), candidate.key);
        let offsets = candidate.get_offsets(tile);
        let (levels, offsets) =
            (&mut self.levels[candidate.kind_index()], offsets.iter().map(|offset| usize::from(*offset)));
        if offsets.clone().any(|offset| level > levels[offset] && self.weights[offset] > 0.0) && is_held() {
            offsets.for_each(|offset| levels[offset] = level.max(levels[offset]));
        }
    }
}

//! The order in which the observations of one tile are worth sending to a robot that holds nothing.
//!
//! Each observation in that order is a layer: it raises some cells above the layers before it. Charging each
//! observation only for its own layer makes gains additive, so a station can score one without choosing the others.
//! All values of one kind decay at the same rate, so the order stays valid until the tile's observations change.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::alias::Alias;
use cairn_model::grid::{TILE_CELL_COUNT, Tile};
use cairn_model::priority_queue::PriorityQueue;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::planner::index::{Candidate, TileIndex};
use crate::planner::level::get_level_values;
use crate::planner::score::to_score;

const JOB_TILE_COUNT: usize = 16;

/// A cell that a layer raises.
#[derive(Clone, Copy)]
pub struct LayerCell {
    pub offset: u16,
    /// The levels by which the layer exceeds the earlier layers, or 255 if none covers the cell.
    pub level_count: u8,
}

pub struct Layer {
    pub candidate: Candidate,
    /// The gain per byte, if the kind's best observation in the tile has the value 1 and each cell the weight 1.
    pub relative_score: f32,
    cells: Range<u32>,
}

pub struct KindLayers {
    pub kind_index: usize,
    /// The key of the kind's best observation in the tile.
    pub top_key: i32,
    /// By descending `relative_score`.
    pub layers: Vec<Layer>,
}

/// Changes whenever a candidate is added to a tile or removed from it.
#[derive(Clone, Copy, PartialEq)]
pub struct TileVersion(usize, Option<Alias>);

impl TileVersion {
    pub fn new(candidates: &[Candidate]) -> Self {
        Self(candidates.len(), candidates.last().map(Candidate::alias))
    }
}

pub struct TileLayers {
    pub version: TileVersion,
    pub kinds: Vec<KindLayers>,
    cells: Vec<LayerCell>,
}

impl TileLayers {
    pub fn new(tile: Tile, candidates: &[Candidate]) -> Self {
        let mut layers = Self { version: TileVersion::new(candidates), kinds: Vec::new(), cells: Vec::new() };
        let mut sorted: Vec<_> = candidates.iter().collect();
        sorted.sort_by_key(|candidate| candidate.kind_index());
        for members in sorted.chunk_by(|left, right| left.kind_index() == right.kind_index()) {
            layers.add_kind(tile, members);
        }
        layers.cells.shrink_to_fit();
        layers
    }

    pub fn get_cells(&self, layer: &Layer) -> &[LayerCell] {
        &self.cells[layer.cells.start as usize..layer.cells.end as usize]
    }

    /// Orders `members`, which are not empty and of one kind, by lazy greedy selection.
    fn add_kind(&mut self, tile: Tile, members: &[&Candidate]) {
        let values = get_level_values();
        let top_key = members.iter().map(|candidate| candidate.key).max().unwrap_or(0);
        let get_level = |candidate: &Candidate| (255 - (i64::from(top_key) - i64::from(candidate.key))).max(1) as u8;
        let offsets: Vec<_> = members.iter().map(|candidate| candidate.get_offsets(tile)).collect();
        // An observation that spans tiles is taken to gain as much per cell in the others.
        let compute_factor = |(candidate, offsets): (&&Candidate, &std::borrow::Cow<'_, [u16]>)| {
            let cell_count = if candidate.spans_tiles() { candidate.item.cells.len() } else { offsets.len() };
            to_score(candidate.priority * cell_count as f32 / offsets.len() as f32, candidate.size_bytes)
        };
        let factors: Vec<_> = members.iter().zip(&offsets).map(compute_factor).collect();
        let compute_score = |index: usize, levels: &[u8; TILE_CELL_COUNT]| {
            let value = values[usize::from(get_level(members[index]))];
            let compute_gain = |offset: &u16| (value - values[usize::from(levels[usize::from(*offset)])]).max(0.0);
            factors[index] * offsets[index].iter().map(compute_gain).sum::<f32>()
        };

        let mut levels = [0; TILE_CELL_COUNT];
        // The bits of a non-negative float sort like its value.
        let mut bounds: PriorityQueue<_> =
            (0..members.len()).map(|index| (compute_score(index, &levels).to_bits(), index as u32)).collect();
        let mut layers = Vec::new();
        loop {
            let evaluate = |(_, index): (u32, u32)| {
                let score = compute_score(index as usize, &levels);
                (score > 0.0).then_some(((score.to_bits(), index), score))
            };
            let Some(((_, index), relative_score)) = bounds.pop_evaluated(evaluate, |entry, next| entry.0 < next.0)
            else {
                break;
            };
            let candidate = members[index as usize];
            let level = get_level(candidate);
            let start = self.cells.len() as u32;
            for &offset in offsets[index as usize].iter() {
                let previous = &mut levels[usize::from(offset)];
                if level > *previous {
                    let level_count = if *previous == 0 { u8::MAX } else { level - *previous };
                    self.cells.push(LayerCell { offset, level_count });
                    *previous = level;
                }
            }
            layers.push(Layer { candidate: candidate.clone(), relative_score, cells: start..self.cells.len() as u32 });
        }
        layers.shrink_to_fit();
        self.kinds.push(KindLayers { kind_index: members[0].kind_index(), top_key, layers });
    }
}

struct CachedLayers {
    built_at: Timestamp,
    used_at: Timestamp,
    layers: TileLayers,
}

/// The layers of the tiles that robots have demanded.
#[derive(Default)]
pub struct LayerCache(FxHashMap<Tile, CachedLayers>);

impl LayerCache {
    pub fn remove_before(&mut self, time: Timestamp) {
        self.0.retain(|_, cached| cached.used_at >= time);
    }

    /// `tile` must have been refreshed.
    pub fn get_layers(&self, tile: Tile) -> &TileLayers {
        &self.0[&tile].layers
    }

    /// Builds the layers of `tiles` that are missing or outdated. Each tile has the age, in milliseconds, below which
    /// its outdated layers stay.
    pub fn refresh_tiles(&mut self, context: &Context, tiles: impl Iterator<Item = (Tile, u64)>, index: &TileIndex) {
        let now = context.now;
        let is_due = |(tile, delay_ms): &(Tile, u64)| {
            let Some(cached) = self.0.get_mut(tile) else { return true };
            cached.used_at = now;
            now.abs_diff(cached.built_at) >= *delay_ms
                && cached.layers.version != TileVersion::new(index.get_candidates(*tile))
        };
        let due_tiles: Vec<_> = tiles.filter(is_due).map(|(tile, _)| tile).collect();
        let build_layers = |tile: &Tile| {
            let layers = TileLayers::new(*tile, index.get_candidates(*tile));
            (*tile, CachedLayers { built_at: now, used_at: now, layers })
        };
        let built =
            context.map_chunks(&due_tiles, JOB_TILE_COUNT, |tiles| Vec::from_iter(tiles.iter().map(build_layers)));
        self.0.extend(built.into_iter().flatten());
    }
}

//! The order in which the observations of one tile are worth sending to a robot that holds nothing.
//!
//! Each observation in that order is a layer: it raises some cells above the layers before it. Charging each
//! observation only for its own layer makes gains additive, so a station can score one without choosing the others.
//! All values of one kind decay at the same rate, so the order stays valid until the tile's observations change.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{TILE_CELL_COUNT, Tile};
use cairn_model::item::Item;
use cairn_model::prefetch::{prefetch_shared, prefetch_value};
use cairn_model::priority_queue::PriorityQueue;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::context::Context;
use crate::planner::index::{Candidate, TileIndex, TileVersion};
use crate::planner::level::{LevelScale, get_level_values};
use crate::planner::score::to_score;

const JOB_TILE_COUNT: usize = 16;
const PREFETCHED_LAYER_COUNT: usize = 16;
/// Layers reach down to this share of the score that one plan needs, so that they serve other prices and robots too.
const MIN_SCORE_SHARE: f32 = 0.25;

/// A cell that a layer raises.
#[derive(Clone, Copy)]
pub struct LayerCell {
    pub offset: u16,
    /// The levels by which the layer exceeds the earlier layers, or 255 if none covers the cell.
    pub level_count: u8,
}

/// A station keeps a million of these, so one has only what decides whether it gains anything.
pub struct Layer {
    pub item: Arc<Item>,
    /// These three are those of the item's [`Candidate`].
    pub key: i32,
    pub priority: f32,
    pub spans_tiles: bool,
    /// The gain per byte, if the kind's best observation in the tile has the value 1 and each cell the weight 1.
    pub relative_score: f32,
    cell_count: u16,
}

pub struct KindLayers {
    pub kind_index: usize,
    /// The key of the kind's best observation in the tile.
    pub top_key: i32,
    /// By descending `relative_score`.
    layers: Box<[Layer]>,
    /// The cells of each of `layers`, in the same order.
    cells: Box<[LayerCell]>,
}

pub struct TileLayers {
    pub version: Option<TileVersion>,
    pub kinds: Box<[KindLayers]>,
}

impl TileLayers {
    /// Omits the layers that score below `min_score` for a demand of weight 1.
    fn new(tile: Tile, index: &TileIndex, min_score: f32, fleet: &Fleet, scale: &LevelScale) -> Self {
        let candidates = index.read_candidates(tile);
        candidates.iter().for_each(Candidate::prefetch_cells);
        let mut sorted: Vec<_> = candidates.iter().collect();
        sorted.sort_by_key(|candidate| candidate.kind_index());
        let build_kind = |members: &[&Candidate]| {
            let kind_index = members[0].kind_index();
            let top_key = members.iter().map(|candidate| candidate.key).max().unwrap_or(0);
            let top_value = get_level_values()[usize::from(scale.to_level(kind_index, top_key))];
            let weight = fleet.model.kinds[kind_index].weight as f32;
            KindLayers::new(tile, members, top_key, min_score / (top_value * weight))
        };
        let kinds = sorted.chunk_by(|left, right| left.kind_index() == right.kind_index()).map(build_kind).collect();
        Self { version: index.get_version(tile), kinds }
    }
}

impl KindLayers {
    /// Starts loading the first layers. The processor prefetches the rest of a sequential scan.
    pub fn prefetch_layers(&self) {
        prefetch_value(&self.layers[..self.layers.len().min(PREFETCHED_LAYER_COUNT)]);
        prefetch_value(&self.cells[..self.cells.len().min(4 * PREFETCHED_LAYER_COUNT)]);
    }

    /// Returns each layer with its cells, by descending `relative_score`.
    pub fn iter_layers(&self) -> impl Iterator<Item = (&Layer, &[LayerCell])> {
        let mut cells = &self.cells[..];
        self.layers.iter().map_while(move |layer| Some((layer, cells.split_off(..usize::from(layer.cell_count))?)))
    }

    /// Orders `members`, which are not empty and of one kind, by lazy greedy selection.
    fn new(tile: Tile, members: &[&Candidate], top_key: i32, min_relative_score: f32) -> Self {
        let values = get_level_values();
        let get_level = |candidate: &Candidate| (255 - (i64::from(top_key) - i64::from(candidate.key))).max(1) as u8;
        let offsets: Vec<_> = members.iter().map(|candidate| candidate.get_offsets(tile)).collect();
        // An observation that spans tiles is taken to gain as much per cell in the others.
        let compute_factor = |(candidate, offsets): (&&Candidate, &SmallVec<[u16; 16]>)| {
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
        let scores = (0..members.len()).map(|index| (compute_score(index, &levels), index as u32));
        let relevant = scores.filter(|(score, _)| *score > min_relative_score);
        let mut bounds: PriorityQueue<_> = relevant.map(|(score, index)| (score.to_bits(), index)).collect();
        let (mut selected, mut cells) = (Vec::with_capacity(bounds.len()), Vec::with_capacity(TILE_CELL_COUNT));
        loop {
            let evaluate = |(_, index): (u32, u32)| {
                let score = compute_score(index as usize, &levels);
                (score > min_relative_score).then_some(((score.to_bits(), index), score))
            };
            let Some(((_, index), relative_score)) = bounds.pop_evaluated(evaluate, |entry, next| entry.0 < next.0)
            else {
                break;
            };
            let candidate = members[index as usize];
            let level = get_level(candidate);
            let start = cells.len();
            for &offset in offsets[index as usize].iter() {
                let previous = &mut levels[usize::from(offset)];
                if level > *previous {
                    let level_count = if *previous == 0 { u8::MAX } else { level - *previous };
                    cells.push(LayerCell { offset, level_count });
                    *previous = level;
                }
            }
            prefetch_shared(&candidate.item);
            selected.push((candidate, relative_score, (cells.len() - start) as u16));
        }
        let to_layer = |&(candidate, relative_score, cell_count): &(&Candidate, f32, u16)| Layer {
            item: candidate.item.clone(),
            key: candidate.key,
            priority: candidate.priority,
            spans_tiles: candidate.spans_tiles(),
            relative_score,
            cell_count,
        };
        // An allocator may shrink a vector in place, and keep up to half of it unused.
        let (layers, cells) = (selected.iter().map(to_layer).collect(), cells[..].into());
        Self { kind_index: members[0].kind_index(), top_key, layers, cells }
    }
}

struct CachedLayers {
    built_at: Timestamp,
    used_at: Timestamp,
    min_score: f32,
    layers: TileLayers,
}

/// What one plan needs of a tile's layers.
pub struct LayerNeed {
    pub tile: Tile,
    /// The age below which outdated layers stay.
    pub delay_ms: u64,
    /// The lowest score of interest, for a demand of weight 1.
    pub min_score: f32,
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

    /// Builds the layers that are missing, outdated or too few for `needs`.
    pub fn refresh_tiles(&mut self, context: &Context, needs: impl Iterator<Item = LayerNeed>, index: &TileIndex) {
        let (now, scale) = (context.now, LevelScale::new(context.fleet(), context.now));
        let is_due = |need: &LayerNeed| {
            let Some(cached) = self.0.get_mut(&need.tile) else { return true };
            cached.used_at = now;
            need.min_score < cached.min_score
                || (now.abs_diff(cached.built_at) >= need.delay_ms
                    && cached.layers.version != index.get_version(need.tile))
        };
        let due_tiles: Vec<_> = needs.filter(is_due).collect();
        let build_layers = |need: &LayerNeed| {
            let min_score = MIN_SCORE_SHARE * need.min_score;
            let layers = TileLayers::new(need.tile, index, min_score, context.fleet(), &scale);
            (need.tile, CachedLayers { built_at: now, used_at: now, min_score, layers })
        };
        let built =
            context.map_chunks(&due_tiles, JOB_TILE_COUNT, |tiles| Vec::from_iter(tiles.iter().map(build_layers)));
        self.0.extend(built.into_iter().flatten());
    }
}

//! The scans that are *visible*: more valuable scans of their kind leave some of their ground uncovered.
//!
//! A forecast compares cells, so it never asks for a scan that others beat in every cell, although that may be the only one
//! of some ground. A request by area selects the visible scans. They are those of a default answer, and are computed only
//! for the tiles that a request names. See journal/scans-by-footprint.md.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::clock::is_in_future;
use cairn_model::footprint::get_search_margin_m;
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::prefetch::prefetch_shared;
use cairn_model::shape::{GroundBitmap, get_max_tile_radius_m};
use rustc_hash::{FxHashMap, FxHashSet};

use super::candidate::{Candidate, Scoring, append_values};

/// The hidden scans of a tile are dropped when it has this many, and again whenever that has doubled.
const MIN_PRUNED_LENGTH: usize = 256;
/// Bounds the [work](GroundBitmap::work) for one kind in one tile, to that of about 12,000 typical scans. The less valuable
/// scans then count as visible, without an area.
const MAX_WORK: usize = 20_000_000;
/// Pixels are 1.4 m wide at resolution 10, so that any ground of 2 m in diameter contains the centre of one.
const PIXELS_PER_CELL_EDGE: f64 = 54.0;

/// What orders the scans of an index.
#[derive(Clone, Copy)]
pub(super) struct ScanOrder<'a> {
    pub scoring: Scoring<'a>,
    /// See [`super::TileIndex::now`].
    pub now: Option<Timestamp>,
}

impl ScanOrder<'_> {
    /// See [`cairn_model::value::Kind::compute_precedence`]. As in a query, a scan that is unconfirmed or dated in the future
    /// hides no valid one.
    fn compute_precedence(self, item: &Item) -> f64 {
        let is_valid = !self.now.is_some_and(|now| is_in_future(item.captured_at, now))
            && !self.scoring.retractions.is_unconfirmed(item.id_prefix, item.alias.stream);
        let kind = self.scoring.model.get_kind(item.kind).filter(|_| is_valid);
        kind.map_or(f64::NEG_INFINITY, |kind| kind.compute_precedence(item.importance.into(), item.captured_at))
    }

    pub fn create_candidate(self, item: &Arc<Item>, tile: Tile) -> Candidate {
        Candidate::new(item.clone(), tile, self.scoring, super::get_ranked_time(self.scoring.model, item, self.now))
    }
}

pub struct VisibleScan {
    /// It has no cells in the tile if the scan only touches it.
    pub candidate: Candidate,
    /// The ground, in or near the tile, of which this is the most valuable scan. The unit is the area of a cell.
    pub area_cells: f32,
}

#[derive(Default)]
struct TileScans {
    items: Vec<Arc<Item>>,
    pruned_length: usize,
    visible: OnceLock<Box<[VisibleScan]>>,
    /// Whether `visible` was read since the last [`ScanIndex::clear_unused_results`].
    is_used: AtomicBool,
}

/// The items of kinds that are not distinct, by each tile that they touch.
#[derive(Default)]
pub(super) struct ScanIndex(FxHashMap<Tile, TileScans>);

pub fn iter_touched_tiles(item: &Item) -> impl Iterator<Item = Tile> {
    item.get_touched_cells().iter_tiles().map(|(tile, _)| tile)
}

/// Returns those of `items` that are visible in or near `tile`, each with that area in m². `occluders` only hide others.
fn select_visible<'a>(
    tile: Tile,
    items: &'a [Arc<Item>],
    occluders: &[&'a Arc<Item>],
    order: ScanOrder,
) -> Vec<(&'a Arc<Item>, f64)> {
    let resolution = order.scoring.model.resolution;
    // The squares of the tiles that a footprint touches contain all of it.
    let half_size_m = get_max_tile_radius_m(resolution) + get_search_margin_m(resolution);
    let pixel_size_m = resolution.edge_length_m() / PIXELS_PER_CELL_EDGE;
    items.iter().for_each(prefetch_shared);
    let flagged = items.iter().map(|item| (item, false)).chain(occluders.iter().map(|item| (*item, true)));
    let mut stack: Vec<_> =
        flagged.map(|(item, is_occluder)| (item.kind, order.compute_precedence(item), item, is_occluder)).collect();
    // Ties are decided as in a query.
    let get_tie_key = |item: &Item| (item.cells.len(), item.captured_at, item.id_prefix, item.alias);
    stack.sort_unstable_by(|left, right| {
        let by_precedence = left.0.cmp(&right.0).then(right.1.total_cmp(&left.1));
        by_precedence.then_with(|| get_tie_key(right.2).cmp(&get_tie_key(left.2)))
    });
    let mut visible = Vec::new();
    for of_kind in stack.chunk_by(|left, right| left.0 == right.0) {
        let footprints = of_kind.iter().filter(|(.., is_occluder)| !is_occluder).map(|entry| entry.2.get_footprint());
        let mut bitmap = GroundBitmap::new(tile.get_centre(), half_size_m, pixel_size_m, footprints);
        for &(.., item, is_occluder) in of_kind {
            let area_m2 = (bitmap.work() < MAX_WORK).then(|| bitmap.paint_footprint(item.get_footprint())).flatten();
            visible.extend((!is_occluder && area_m2 != Some(0.0)).then_some((item, area_m2.unwrap_or(0.0))));
        }
    }
    visible
}

impl ScanIndex {
    pub fn insert(&mut self, item: &Arc<Item>, order: ScanOrder) {
        for tile in iter_touched_tiles(item) {
            let scans = self.0.entry(tile).or_default();
            append_values(&mut scans.items, [item.clone()]);
            // The results of the neighbouring tiles stay, because a new scan makes no other visible.
            scans.visible.take();
            if scans.items.len() >= MIN_PRUNED_LENGTH.max(2 * scans.pruned_length) {
                let visible = select_visible(tile, &scans.items, &[], order);
                scans.items = visible.into_iter().map(|(item, _)| item.clone()).collect();
                scans.pruned_length = scans.items.len();
            }
        }
    }

    /// `aliases` are those of `items`.
    pub fn remove(&mut self, items: &[Arc<Item>], aliases: &AliasSet) {
        for tile in items.iter().flat_map(|item| iter_touched_tiles(item)).collect::<FxHashSet<_>>() {
            self.retain_in_tile(tile, |item| !aliases.contains(item.alias));
        }
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&Arc<Item>, Tile) -> bool) {
        for tile in Vec::from_iter(self.0.keys().copied()) {
            self.retain_in_tile(tile, |item| is_retained(item, tile));
        }
    }

    fn retain_in_tile(&mut self, tile: Tile, is_retained: impl FnMut(&Arc<Item>) -> bool) {
        let Some(scans) = self.0.get_mut(&tile) else { return };
        let previous_length = scans.items.len();
        scans.items.iter().for_each(prefetch_shared);
        scans.items.retain(is_retained);
        if scans.items.len() == previous_length {
            return;
        }
        scans.items.shrink_to(2 * scans.items.len());
        scans.pruned_length = scans.pruned_length.min(scans.items.len());
        if scans.items.is_empty() {
            self.0.remove(&tile);
        }
        for tile in tile.list_neighbors().into_iter().chain([tile]) {
            self.0.get_mut(&tile).and_then(|scans| scans.visible.take());
        }
    }

    /// Frees the results of [`Self::get_visible`] that were not read since the last call.
    pub fn clear_unused_results(&mut self) {
        for scans in self.0.values_mut() {
            if !std::mem::take(scans.is_used.get_mut()) {
                scans.visible.take();
            }
        }
    }

    /// Returns the scans that touch `tile`, without some of the hidden ones.
    pub fn get_items(&self, tile: Tile) -> &[Arc<Item>] {
        self.0.get(&tile).map_or(&[], |scans| &scans.items)
    }

    pub fn get_visible(&self, tile: Tile, order: ScanOrder) -> &[VisibleScan] {
        let Some(scans) = self.0.get(&tile) else { return &[] };
        scans.is_used.store(true, Ordering::Relaxed);
        scans.visible.get_or_init(|| {
            let mut aliases: FxHashSet<_> = scans.items.iter().map(|item| item.alias).collect();
            let neighbors = tile.list_neighbors().into_iter().flat_map(|tile| self.get_items(tile));
            let occluders: Vec<_> = neighbors.filter(|item| aliases.insert(item.alias)).collect();
            let cell_area_m2 = order.scoring.model.resolution.area_m2();
            let to_scan = |(item, area_m2): (&Arc<Item>, f64)| VisibleScan {
                candidate: order.create_candidate(item, tile),
                area_cells: (area_m2 / cell_area_m2) as f32,
            };
            select_visible(tile, &scans.items, &occluders, order).into_iter().map(to_scan).collect()
        })
    }
}

//! The scans that are *visible*: more valuable scans of their kind leave some of their ground uncovered.
//!
//! A forecast compares cells, so it never asks for a scan that others beat in every cell, although that may be the only one
//! of some ground. A request by area selects the visible scans. They are those of a default answer, and are computed only
//! for the tiles that a request names. See journal/scans-by-footprint.md.

use std::sync::{Arc, OnceLock};

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::clock::is_in_future;
use cairn_model::footprint::get_search_margin_m;
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::prefetch::prefetch_shared;
use cairn_model::shape::cover::{StackedFootprint, mark_visible, measure_visible_areas_m2};
use cairn_model::shape::{Figures, Shape, get_max_tile_radius_m};
use rustc_hash::{FxHashMap, FxHashSet};

use super::candidate::{Candidate, Scoring, append_values};

/// The hidden scans of a tile are dropped when it has this many, and again whenever that has doubled.
const MIN_PRUNED_LENGTH: usize = 256;
/// Bounds the work that a flood causes. The less valuable scans of a kind and tile count as visible, without an area.
const MAX_COMPARED_COUNT: usize = 8192;
/// Areas are measured in squares of this share of a cell's edge: 30 m at resolution 10.
const SQUARE_EDGE_SHARE: f64 = 0.4;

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
}

/// The items of kinds that are not distinct, by each tile that they touch.
#[derive(Default)]
pub(super) struct ScanIndex(FxHashMap<Tile, TileScans>);

pub fn iter_touched_tiles(item: &Item) -> impl Iterator<Item = Tile> {
    item.get_touched_cells().iter_tiles().map(|(tile, _)| tile)
}

/// Returns a disc around `tile`. Those of the tiles that a footprint touches contain all of it.
fn create_ground(tile: Tile, order: ScanOrder) -> Shape {
    let resolution = order.scoring.model.resolution;
    Shape::from_disc(tile.get_centre(), get_max_tile_radius_m(resolution) + get_search_margin_m(resolution))
}

/// Returns the visible members of `items` on `ground`, each with its area in m² if `square_size_m` is set. `occluders` only
/// hide others.
fn select_visible<'a>(
    ground: &Shape,
    items: &'a [Arc<Item>],
    occluders: &[&'a Arc<Item>],
    order: ScanOrder,
    square_size_m: Option<f64>,
) -> Vec<(&'a Arc<Item>, f64)> {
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
        let (compared, excess) = of_kind.split_at(of_kind.len().min(MAX_COMPARED_COUNT));
        let mut figures = Figures::with_capacity(ground, compared.len());
        let mut footprints = Vec::with_capacity(compared.len());
        for &(.., item, is_visible) in compared {
            footprints.push(StackedFootprint { figure_index: figures.add_footprint(item.get_footprint()), is_visible });
        }
        mark_visible(&figures, &mut footprints);
        let (entries, indexes): (Vec<_>, Vec<_>) = std::iter::zip(compared, footprints)
            .filter_map(|(entry, footprint)| footprint.is_visible.then_some((entry, footprint.figure_index)))
            .unzip();
        let areas_m2 = square_size_m.map(|size_m| measure_visible_areas_m2(&figures, &indexes, size_m));
        let measured =
            entries.into_iter().chain(excess).zip(areas_m2.into_iter().flatten().chain([0.0].into_iter().cycle()));
        visible
            .extend(measured.filter(|((.., is_occluder), _)| !is_occluder).map(|(entry, area_m2)| (entry.2, area_m2)));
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
                let visible = select_visible(&create_ground(tile, order), &scans.items, &[], order, None);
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

    /// Frees the results of [`Self::get_visible`].
    pub fn clear_results(&mut self) {
        self.0.values_mut().for_each(|scans| drop(scans.visible.take()));
    }

    /// Returns the scans that touch `tile`, without some of the hidden ones.
    pub fn get_items(&self, tile: Tile) -> &[Arc<Item>] {
        self.0.get(&tile).map_or(&[], |scans| &scans.items)
    }

    pub fn get_visible(&self, tile: Tile, order: ScanOrder) -> &[VisibleScan] {
        let Some(scans) = self.0.get(&tile) else { return &[] };
        scans.visible.get_or_init(|| {
            let (ground, resolution) = (create_ground(tile, order), order.scoring.model.resolution);
            let is_near = ground.build_proximity_filter(get_search_margin_m(resolution));
            let mut aliases: FxHashSet<_> = scans.items.iter().map(|item| item.alias).collect();
            let neighbors = tile.list_neighbors().into_iter().flat_map(|tile| self.get_items(tile));
            let occluders: Vec<_> =
                neighbors.filter(|item| is_near(item.position.to_coord()) && aliases.insert(item.alias)).collect();
            let square_size_m = SQUARE_EDGE_SHARE * resolution.edge_length_m();
            let to_scan = |(item, area_m2): (&Arc<Item>, f64)| VisibleScan {
                candidate: order.create_candidate(item, tile),
                area_cells: (area_m2.min(item.get_footprint().estimate_area_m2()) / resolution.area_m2()) as f32,
            };
            select_visible(&ground, &scans.items, &occluders, order, Some(square_size_m))
                .into_iter()
                .map(to_scan)
                .collect()
        })
    }
}

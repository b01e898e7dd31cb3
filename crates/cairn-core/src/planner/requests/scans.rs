//! The [visible](crate::planner::index::VisibleScan) scans of the requested ground, and what each is worth.
//!
//! | The scan | Its gain |
//! | --- | --- |
//! | Any | A small share of its value, which is limited by source like that of a redundant payload |
//! | With visible ground | Its value on that ground, at a fixed weight: the sender cannot tell what the robot has there |
//! | That also improves a cell of the robot's forecast | That improvement on that ground, at the cell's weight |
//!
//! The last row needs the forecast, so it holds only in the robot's own pass. There, a compact scan of a cell that the robot has
//! no scan of also goes earlier, by [`compute_unmapped_factor`]. That factor does not count towards the robot's price.

use std::cmp::Reverse;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::grid::{CellMask, Tile};
use cairn_model::item::Item;
use cairn_model::value::{KindId, KindSet, ValueModel};

use super::payloads::{RequestedItem, RequestedPayloads, limit_source_shares};
use crate::config::NodeConfig;
use crate::planner::demand::RobotDemand;
use crate::planner::index::{Candidate, TileIndex};
use crate::planner::level::{LevelScale, get_level_values};
use crate::planner::need::TileNeed;
use crate::planner::score::{compute_unmapped_factor, to_score};

/// The least ground that a visible scan counts for, in cells.
const MIN_AREA_CELLS: f32 = 1.0 / 64.0;

/// A *compact* scan has at most this size per m² of its footprint, and for its file's header. Every terrain tile is, even
/// without compression. Point clouds would take the air time of the hazards that they overtake.
const MAX_COMPACT_BYTES_PER_M2: f64 = 5.0;
const MAX_COMPACT_HEADER_BYTES: f64 = 4096.0;

/// Ranks the visible scans of an index.
pub struct ScanRanking<'a, 'b> {
    pub config: &'b NodeConfig,
    pub now: Timestamp,
    pub index: &'a TileIndex,
    /// The part of `index` to select from. `None` for all of it.
    pub arrivals: Option<&'b TileIndex>,
    /// The weight of visible ground, in place of a chance of entry.
    pub ground_weight: f32,
    /// The requester's forecast, and the seconds since it was written.
    pub forecast: Option<(&'b RobotDemand, f32)>,
    /// Only higher scores are returned.
    pub min_score: f32,
}

fn get_scan_kinds(model: &ValueModel) -> KindSet {
    (0..model.kinds.len() as u8).map(KindId).filter(|kind| !model.is_distinct(Some(*kind))).collect()
}

/// Returns the cells of `tile` that `item` touches, and that are requested for its kind.
fn select_requested_cells(entries: &[(CellMask, KindSet)], tile: Tile, item: &Item) -> CellMask {
    let masks = entries.iter().filter(|(_, kinds)| kinds.contains(item.kind));
    item.get_touched_cells().get_mask(tile) & masks.fold(CellMask::default(), |union, (mask, _)| union | *mask)
}

/// Returns the most that `candidate`, whose value per cell is `relative_value`, adds in one cell of `need`.
fn compute_best_improvement(need: &TileNeed, tile: Tile, candidate: &Candidate, relative_value: f32) -> f32 {
    let (levels, values) = (&need.levels[candidate.kind_index()], get_level_values());
    let compute_improvement =
        |offset: usize| need.weights[offset] * (relative_value - values[usize::from(levels[offset])]);
    candidate.get_offsets(tile).into_iter().map(usize::from).map(compute_improvement).fold(0.0, f32::max)
}

/// `item.size_bytes` has been multiplied by `payload_scale`, but its footprint has not.
fn is_compact(item: &Item, payload_scale: f64) -> bool {
    f64::from(item.size_bytes) / payload_scale
        <= MAX_COMPACT_HEADER_BYTES + MAX_COMPACT_BYTES_PER_M2 * item.get_footprint().estimate_area_m2()
}

/// The gains of one scan.
#[derive(Clone, Copy)]
struct ScanGains<'a> {
    candidate: &'a Candidate,
    min_gain: f32,
    ground_gain: f32,
    /// `ground_gain`, with [`compute_unmapped_factor`] if that applies.
    ordering_gain: f32,
}

impl RequestedPayloads {
    /// Returns the scans of `index` on the requested ground.
    pub(super) fn iter_scans<'a>(&'a self, index: &'a TileIndex) -> impl Iterator<Item = Alias> + 'a {
        self.tiles.iter().flat_map(|(tile, entries)| {
            let items = index.get_scans(*tile).iter();
            items.filter(|item| !select_requested_cells(entries, *tile, item).is_empty()).map(|item| item.alias)
        })
    }

    /// Returns the request for the scans in `tiles` that neither the requester nor `cache` has.
    pub fn select_unmet_scans(&self, tiles: &[Tile], model: &ValueModel, cache: &TileIndex) -> Self {
        let scan_kinds = get_scan_kinds(model);
        let mut unmet = Self::default();
        for tile in tiles {
            for (mask, kinds) in self.tiles.get(tile).into_iter().flatten() {
                let kinds = KindSet(kinds.0 & scan_kinds.0);
                unmet.add_cells((kinds.0 != 0).then_some((*tile, *mask)).into_iter(), kinds);
            }
        }
        unmet.held = unmet.iter_scans(cache).collect();
        unmet.held.insert_all(&self.held);
        unmet
    }
}

impl<'a, 'b> ScanRanking<'a, 'b> {
    /// Selects from all of `index`, at the weight `ground_demand` and without a forecast.
    pub fn new(config: &'b NodeConfig, index: &'a TileIndex, min_score: f32, now: Timestamp) -> Self {
        Self {
            config,
            now,
            index,
            arrivals: None,
            ground_weight: config.tuning.ground_demand,
            forecast: None,
            min_score,
        }
    }

    /// Returns the scans of `request` that the requester lacks, best first.
    pub fn rank_scans(
        &self,
        request: &RequestedPayloads,
        is_excluded: impl Fn(Alias) -> bool,
    ) -> Vec<RequestedItem<'a>> {
        let Self { config, index, min_score, .. } = *self;
        let (kinds, scan_kinds) = (&config.fleet.model.kinds, get_scan_kinds(&config.fleet.model));
        let mut need = TileNeed::new(LevelScale::new(&config.fleet, self.now), kinds.len());
        let (mut gains, unmapped_factor) = (Vec::new(), compute_unmapped_factor(&config.fleet.model));
        for (&tile, entries) in &request.tiles {
            let arrivals = self
                .arrivals
                .map(|arrivals| AliasSet::from_iter(arrivals.get_scans(tile).iter().map(|item| item.alias)));
            if entries.iter().all(|(_, kinds)| kinds.0 & scan_kinds.0 == 0)
                || arrivals.as_ref().is_some_and(AliasSet::is_empty)
            {
                continue;
            }
            let visible = index.get_visible_scans(tile);
            need.clear();
            if let Some((forecast, elapsed_s)) = self.forecast.filter(|_| !visible.is_empty()) {
                forecast.describe_need(&mut need, tile, forecast.iter_weights(tile, elapsed_s));
            }
            for scan in visible {
                let (candidate, alias) = (&scan.candidate, scan.candidate.alias());
                let relative_value =
                    get_level_values()[usize::from(need.scale.to_level(candidate.kind_index(), candidate.key))];
                let kind_weight = kinds[candidate.kind_index()].weight as f32;
                let min_gain = kind_weight * relative_value * MIN_AREA_CELLS * config.tuning.redundant_demand;
                let improvement = if need.has_demand {
                    compute_best_improvement(&need, tile, candidate, relative_value)
                } else {
                    0.0
                };
                let cell_gain = kind_weight * improvement.max(self.ground_weight * relative_value);
                if to_score(min_gain.max(cell_gain * scan.area_cells), candidate.size_bytes) > min_score
                    && arrivals.as_ref().is_none_or(|arrivals| arrivals.contains(alias))
                    && !request.held.contains(alias)
                    && let cells = select_requested_cells(entries, tile, &candidate.item)
                    && !cells.is_empty()
                    && !is_excluded(alias)
                {
                    let ground_gain = cell_gain * scan.area_cells.min(cells.count_cells() as f32);
                    let levels = &need.levels[candidate.kind_index()];
                    let is_unmapped =
                        |offset: u16| need.weights[usize::from(offset)] > 0.0 && levels[usize::from(offset)] == 0;
                    let factor = if cells.iter().any(is_unmapped) && is_compact(&candidate.item, config.payload_scale) {
                        unmapped_factor
                    } else {
                        1.0
                    };
                    gains.push(ScanGains { candidate, min_gain, ground_gain, ordering_gain: factor * ground_gain });
                }
            }
        }
        self.merge_gains(gains)
    }

    /// `gains` has an entry for each tile of a scan.
    fn merge_gains(&self, mut gains: Vec<ScanGains<'a>>) -> Vec<RequestedItem<'a>> {
        // The areas of a scan in neighbouring tiles overlap, so only the largest counts.
        gains.sort_unstable_by_key(|scan| (scan.candidate.alias(), Reverse(scan.ordering_gain.to_bits())));
        gains.dedup_by_key(|scan| scan.candidate.alias());
        let mut ranked: Vec<_> = gains.iter().map(|scan| RequestedItem::new(scan.candidate, scan.min_gain)).collect();
        limit_source_shares(&mut ranked, self.config);
        ranked.retain_mut(|requested| {
            let scan = gains[gains.partition_point(|scan| scan.candidate.alias() < requested.item.alias)];
            let score = to_score(requested.gain.max(scan.ground_gain), scan.candidate.size_bytes);
            *requested = RequestedItem::new(scan.candidate, requested.gain.max(scan.ordering_gain));
            score > self.min_score
        });
        ranked.sort_by(|left, right| right.score.total_cmp(&left.score));
        ranked
    }
}

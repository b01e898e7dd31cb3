//! A robot's forecast: writing it from targets and holdings, and reading it into a selection.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, Region, TILE_CELL_COUNT, Tile};
use cairn_model::item::Item;
use cairn_model::record_body::{Demand, EncodedTarget, EncodedTile, Forecast, HeldLevels};
use cairn_model::value::KindSet;
use prost::Message;

use super::index::TileIndex;
use super::level::{LevelScale, get_level_values};
use super::need::TileNeed;
use super::timing::{EntryTiming, PASS_RESUPPLY_S};

/// Bounds the planning work and memory that one robot can cause: 20,000 km² at resolution 10.
pub const MAX_TILE_COUNT: usize = 4096;
pub const MAX_FORECAST_BYTES: usize = 512 * 1024;

/// A region that a robot may enter.
#[derive(Clone)]
pub struct Target {
    /// The key of a named or learned area: see [`super::catalog`].
    pub area: Option<u32>,
    /// `None` for the cells of `area`, which are computed only if the target is used.
    pub region: Option<Arc<Region>>,
    /// The kinds that the robot needs there.
    pub kinds: KindSet,
    pub timing: EntryTiming,
    /// Whether only the prediction names it.
    pub is_predicted: bool,
}

impl Target {
    /// Returns the weight of a delivery in the present pass.
    pub fn compute_weight(&self) -> f32 {
        self.timing.compute_weight(0.0, PASS_RESUPPLY_S)
    }

    pub fn get_region<'a>(&'a self, fleet: &'a Fleet) -> Option<&'a Arc<Region>> {
        self.region.as_ref().or_else(|| Some(fleet.areas.get(self.area? as usize)?.get_region()))
    }

    pub fn iter_tiles<'a>(&'a self, fleet: &'a Fleet) -> impl Iterator<Item = (&'a Tile, &'a CellMask)> {
        self.get_region(fleet).into_iter().flat_map(|region| &region.tiles)
    }

    pub fn add_weights(&self, fleet: &Fleet, weight: f32, weights: &mut TileWeights) {
        self.iter_tiles(fleet).for_each(|(tile, mask)| weights.entry(*tile).or_default().push((*mask, weight)));
    }
}

/// Encodes the weightiest `targets` that fit in `budget_bytes`, and always the first, with the levels held in them.
pub fn build_forecast(
    targets: &[Target],
    index: &TileIndex,
    fleet: &Fleet,
    budget_bytes: usize,
    now: Timestamp,
) -> Forecast {
    let scale = LevelScale::new(fleet, now);
    let mut forecast = Forecast::default();
    let mut total_bytes = 0;
    let mut described: BTreeMap<Tile, CellMask> = BTreeMap::new();
    for target in targets {
        let mut encoded = EncodedTarget {
            probability: target.timing.probability,
            delay_s: target.timing.delay_s as u32,
            later_rate_per_hour: target.timing.later_rate_per_hour,
            later_delay_s: target.timing.later_delay_s as u32,
            is_predicted: target.is_predicted,
            tiles: Vec::new(),
            area: target.area,
        };
        let mut holdings = Vec::new();
        for (tile, mask) in target.iter_tiles(fleet).take(MAX_TILE_COUNT) {
            let known = described.entry(*tile).or_default();
            let new_cells = CellMask(std::array::from_fn(|word| mask.0[word] & !known.0[word]));
            *known = CellMask(std::array::from_fn(|word| mask.0[word] | known.0[word]));
            let cells = EncodedTile::new(*tile, mask);
            let levels = encode_levels(*tile, &new_cells, index, fleet, &scale);
            total_bytes += cells.encoded_len() + levels.iter().map(Message::encoded_len).sum::<usize>();
            if total_bytes > MAX_FORECAST_BYTES {
                break;
            }
            encoded.tiles.push(cells);
            holdings.extend(levels);
        }
        if total_bytes > budget_bytes && !forecast.targets.is_empty() {
            break;
        }
        forecast.targets.push(encoded);
        forecast.holdings.append(&mut holdings);
    }
    forecast
}

/// Returns the value of everything that `index` has in a region.
pub fn compute_region_value(
    tiles: impl Iterator<Item = (Tile, CellMask)>,
    index: &TileIndex,
    fleet: &Fleet,
    now: Timestamp,
) -> f32 {
    let scale = LevelScale::new(fleet, now);
    let values = get_level_values();
    tiles
        .flat_map(|(tile, mask)| encode_levels(tile, &mask, index, fleet, &scale))
        .map(|held| {
            fleet.model.kinds[held.kind as usize].weight as f32
                * held.levels.iter().map(|level| values[usize::from(*level)]).sum::<f32>()
        })
        .sum()
}

fn encode_levels(tile: Tile, mask: &CellMask, index: &TileIndex, fleet: &Fleet, scale: &LevelScale) -> Vec<HeldLevels> {
    if index.get_candidates(tile).is_empty() {
        return Vec::new();
    }
    let mut levels_by_kind = vec![[0; TILE_CELL_COUNT]; fleet.model.kinds.len()];
    raise_levels(&mut levels_by_kind, tile, index, scale);
    encode_held_levels(&levels_by_kind, tile, mask)
}

/// Raises each cell of `tile` to the level of the best item that `index` has there.
pub fn raise_levels(levels_by_kind: &mut [[u8; TILE_CELL_COUNT]], tile: Tile, index: &TileIndex, scale: &LevelScale) {
    for candidate in index.get_candidates(tile) {
        let levels = &mut levels_by_kind[candidate.kind_index()];
        let level = scale.to_level(candidate.kind_index(), candidate.key);
        for &offset in candidate.get_offsets(tile).iter() {
            levels[usize::from(offset)] = level.max(levels[usize::from(offset)]);
        }
    }
}

/// Encodes the levels of the cells of `mask` that are not zero.
pub fn encode_held_levels(levels_by_kind: &[[u8; TILE_CELL_COUNT]], tile: Tile, mask: &CellMask) -> Vec<HeldLevels> {
    (0..)
        .zip(levels_by_kind)
        .map(|(kind, levels)| (kind, mask.select_nonzero(levels), levels))
        .filter(|(_, cells, _)| *cells != CellMask::default())
        .map(|(kind, cells, levels)| HeldLevels {
            cells: EncodedTile::new(tile, &cells),
            kind,
            levels: cells.gather_values(levels).into(),
        })
        .collect()
}

/// The masks and weights of the demand in each tile.
pub type TileWeights = BTreeMap<Tile, Vec<(CellMask, f32)>>;

/// A robot's forecast, ordered by tile.
#[derive(Default)]
pub struct RobotDemand {
    /// By target.
    timings: Vec<EntryTiming>,
    predicted_flags: Vec<bool>,
    /// Each with the index of its target.
    tiles: Vec<(Tile, usize, CellMask)>,
    holdings: Vec<HeldLevels>,
    scale: LevelScale,
}

impl RobotDemand {
    pub fn new(demand: &Demand, fleet: &Fleet) -> Self {
        let Forecast { targets, mut holdings } = Forecast::decode(demand.forecast.clone()).unwrap_or_default();
        holdings.retain(|held| (held.kind as usize) < fleet.model.kinds.len());
        holdings.sort_by_cached_key(|held| held.cells.get_tile());
        Self { holdings, scale: LevelScale::new(fleet, demand.issued_at), ..Self::from_targets(targets) }
    }

    /// Returns the demand of a robot that holds nothing.
    pub fn from_targets(mut targets: Vec<EncodedTarget>) -> Self {
        targets.retain(|target| EntryTiming::parse(target).is_some());
        let tiles = targets.iter().enumerate().flat_map(|(index, target)| {
            target.tiles.iter().map(EncodedTile::to_mask).map(move |(tile, mask)| (tile, index, mask))
        });
        let mut tiles: Vec<_> = tiles.take(MAX_TILE_COUNT).collect();
        tiles.sort_by_key(|(tile, ..)| *tile);
        let timings = targets.iter().filter_map(EntryTiming::parse).collect();
        let predicted_flags = targets.iter().map(|target| target.is_predicted).collect();
        Self { timings, predicted_flags, tiles, ..Self::default() }
    }

    pub fn iter_tiles(&self) -> impl Iterator<Item = Tile> {
        self.tiles.chunk_by(|left, right| left.0 == right.0).map(|entries| entries[0].0)
    }

    pub fn get_timings(&self) -> &[EntryTiming] {
        &self.timings
    }

    pub fn is_predicted(&self, target_index: usize) -> bool {
        self.predicted_flags[target_index]
    }

    /// Returns the cells of each target in each tile, with the index of the target.
    pub fn iter_masks(&self) -> impl Iterator<Item = (Tile, usize, &CellMask)> {
        self.tiles.iter().map(|(tile, target_index, mask)| (*tile, *target_index, mask))
    }

    fn iter_tile_masks(&self, tile: Tile) -> impl Iterator<Item = (usize, &CellMask)> {
        let entries = self.tiles[self.tiles.partition_point(|entry| entry.0 < tile)..].iter();
        entries.take_while(move |entry| entry.0 == tile).map(|(_, target_index, mask)| (*target_index, mask))
    }

    pub fn contains_tile(&self, tile: Tile) -> bool {
        self.iter_tile_masks(tile).next().is_some()
    }

    /// Returns whether every target that `item` may cover is only predicted.
    pub fn is_speculative(&self, item: &Item) -> bool {
        let mut masks = item.cells.iter_tiles().flat_map(|(tile, _)| self.iter_tile_masks(tile));
        masks.all(|(target_index, _)| self.is_predicted(target_index))
    }

    /// Returns the cells of each target in `tile`, with its weight for a delivery `elapsed_s` after the forecast.
    pub fn iter_weights(&self, tile: Tile, elapsed_s: f32) -> impl Iterator<Item = (CellMask, f32)> {
        self.iter_tile_masks(tile)
            .map(move |(index, mask)| (*mask, self.timings[index].compute_weight(elapsed_s, PASS_RESUPPLY_S)))
    }

    fn iter_holdings(&self, tile: Tile) -> impl Iterator<Item = &HeldLevels> {
        let rest = &self.holdings[self.holdings.partition_point(|held| held.cells.get_tile() < tile)..];
        rest.iter().take_while(move |held| held.cells.get_tile() == tile)
    }

    /// Writes into `levels`, on `scale`, what the robot holds of one kind in `tile`.
    pub fn read_levels(&self, tile: Tile, kind_index: usize, scale: &LevelScale, levels: &mut [u8; TILE_CELL_COUNT]) {
        for held in self.iter_holdings(tile).filter(|held| held.kind as usize == kind_index) {
            let mut held_levels = held.levels.iter();
            held.cells.to_mask().1.iter().for_each(|offset| {
                let key = held_levels.next().map(|level| self.scale.to_key(kind_index, *level));
                levels[usize::from(offset)] = key.map_or(0, |key| scale.to_level(kind_index, key));
            });
        }
    }

    /// Adds `weights`, and the levels that the robot holds in `tile`, to `need`.
    pub fn describe_need(&self, need: &mut TileNeed, tile: Tile, weights: impl Iterator<Item = (CellMask, f32)>) {
        weights.for_each(|(mask, weight)| need.add_demand(&mask, weight));
        if need.has_demand {
            for held in self.iter_holdings(tile) {
                need.add_held_levels(held.kind as usize, &held.cells.to_mask().1, &held.levels, &self.scale);
            }
        }
    }
}

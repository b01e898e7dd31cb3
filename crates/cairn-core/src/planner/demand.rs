//! A robot's forecast: writing it from targets and holdings, and reading it into a selection.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, Region, TILE_CELL_COUNT, Tile};
use cairn_model::record_body::{Demand, EncodedTarget, EncodedTile, Forecast, HeldLevels};
use prost::Message;

use super::index::TileIndex;
use super::level::{LevelScale, get_level_values};
use super::need::TileNeed;
use crate::config::Tuning;

/// Bounds the planning work and memory that one robot can cause: 20,000 km² at resolution 10.
const MAX_TILE_COUNT: usize = 4096;
const MAX_FORECAST_BYTES: usize = 512 * 1024;

/// A region that a robot may enter.
#[derive(Clone)]
pub struct Target {
    /// The index of a named area.
    pub area: Option<u32>,
    /// `None` for the cells of `area`, which are computed only if the target is used.
    pub region: Option<Arc<Region>>,
    pub probability: f32,
    pub delay_s: f32,
}

impl Target {
    pub fn iter_tiles<'a>(&'a self, fleet: &'a Fleet) -> impl Iterator<Item = (&'a Tile, &'a CellMask)> {
        let region = self.region.as_ref().or_else(|| Some(fleet.areas.get(self.area? as usize)?.get_region()));
        region.into_iter().flat_map(|region| &region.tiles).take(MAX_TILE_COUNT)
    }

    pub fn add_weights(&self, fleet: &Fleet, weight: f32, weights: &mut TileWeights) {
        self.iter_tiles(fleet).for_each(|(tile, mask)| weights.entry(*tile).or_default().push((*mask, weight)));
    }
}

/// Returns the chance that a copy which arrives `elapsed_s` after a forecast is the one that counts for a target: the
/// entry happens, has not happened yet, and no later pass would have brought the copy in time.
pub fn compute_weight(tuning: &Tuning, probability: f32, delay_s: f32, elapsed_s: f32) -> f32 {
    let slack_s = delay_s - elapsed_s;
    let spread_s = 300.0 + tuning.arrival_spread * delay_s;
    let compute_survival = |slack_s: f32| 0.5 + 0.5 * slack_s / slack_s.hypot(spread_s);
    probability * compute_survival(slack_s) / compute_survival(delay_s) / (1.0 + slack_s.max(0.0) / tuning.urgency_s)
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
    let (mut forecast, mut total_bytes) = (Forecast::default(), 0);
    let mut described: BTreeMap<Tile, CellMask> = BTreeMap::new();
    for target in targets {
        let mut encoded = EncodedTarget {
            probability: target.probability,
            delay_s: target.delay_s as u32,
            tiles: Vec::new(),
            area: target.area,
        };
        let mut holdings = Vec::new();
        for (tile, mask) in target.iter_tiles(fleet) {
            let known = described.entry(*tile).or_default();
            let new_cells = CellMask(std::array::from_fn(|word| mask.0[word] & !known.0[word]));
            *known = CellMask(std::array::from_fn(|word| mask.0[word] | known.0[word]));
            let (cells, levels) =
                (EncodedTile::new(*tile, mask), encode_levels(*tile, &new_cells, index, fleet, &scale));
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
    let (scale, values) = (LevelScale::new(fleet, now), get_level_values());
    tiles
        .flat_map(|(tile, mask)| encode_levels(tile, &mask, index, fleet, &scale))
        .map(|held| {
            fleet.model.kinds[held.kind as usize].weight as f32
                * held.levels.iter().map(|level| values[usize::from(*level)]).sum::<f32>()
        })
        .sum()
}

fn encode_levels(tile: Tile, mask: &CellMask, index: &TileIndex, fleet: &Fleet, scale: &LevelScale) -> Vec<HeldLevels> {
    let candidates = index.get_candidates(tile);
    if candidates.is_empty() {
        return Vec::new();
    }
    let mut levels_by_kind = vec![[0_u8; TILE_CELL_COUNT]; fleet.model.kinds.len()];
    for candidate in candidates {
        let levels = &mut levels_by_kind[candidate.kind_index()];
        let level = scale.to_level(candidate.kind_index(), candidate.key);
        for &offset in candidate.get_offsets(tile).iter() {
            levels[usize::from(offset)] = level.max(levels[usize::from(offset)]);
        }
    }
    (0..)
        .zip(&levels_by_kind)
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
    /// Each target's probability and delay in seconds.
    targets: Vec<(f32, f32)>,
    /// Each with an index into `targets`.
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
        targets.retain(|target| (0.0..=1.0).contains(&target.probability));
        let tiles = targets.iter().enumerate().flat_map(|(index, target)| {
            target.tiles.iter().map(EncodedTile::to_mask).map(move |(tile, mask)| (tile, index, mask))
        });
        let mut tiles: Vec<_> = tiles.take(MAX_TILE_COUNT).collect();
        tiles.sort_by_key(|(tile, ..)| *tile);
        let targets = targets.iter().map(|target| (target.probability, target.delay_s as f32)).collect();
        Self { targets, tiles, ..Self::default() }
    }

    pub fn iter_tiles(&self) -> impl Iterator<Item = Tile> {
        self.tiles.chunk_by(|left, right| left.0 == right.0).map(|entries| entries[0].0)
    }

    /// Returns the cells of each target in `tile`, with its weight for a delivery `elapsed_s` after the forecast.
    pub fn iter_weights(&self, tile: Tile, tuning: &Tuning, elapsed_s: f32) -> impl Iterator<Item = (CellMask, f32)> {
        let entries = self.tiles[self.tiles.partition_point(|entry| entry.0 < tile)..].iter();
        entries.take_while(move |entry| entry.0 == tile).map(move |(_, index, mask)| {
            let (probability, delay_s) = self.targets[*index];
            (*mask, compute_weight(tuning, probability, delay_s, elapsed_s))
        })
    }

    /// Adds `weights`, and the levels that the robot holds in `tile`, to `need`.
    pub fn describe_need(&self, need: &mut TileNeed, tile: Tile, weights: impl Iterator<Item = (CellMask, f32)>) {
        weights.for_each(|(mask, weight)| need.add_demand(&mask, weight));
        if need.has_demand {
            let rest = &self.holdings[self.holdings.partition_point(|held| held.cells.get_tile() < tile)..];
            for held in rest.iter().take_while(|held| held.cells.get_tile() == tile) {
                need.add_held_levels(held.kind as usize, &held.cells.to_mask().1, &held.levels, &self.scale);
            }
        }
    }
}

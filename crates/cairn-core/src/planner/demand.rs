//! A robot's forecast: writing it from targets and holdings, and reading it into a selection.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message;

use super::index::TileIndex;
use super::level::{LevelScale, get_level_values};
use super::selection::Selection;
use crate::Timestamp;
use crate::config::Tuning;
use crate::fleet::Fleet;
use crate::grid::{CellMask, Region, TILE_CELL_COUNT, Tile};
use crate::record_body::{EncodedTarget, EncodedTile, Forecast, HeldLevels};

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
    let mut levels_by_kind = vec![(CellMask::default(), [0_u8; TILE_CELL_COUNT]); fleet.model.kinds.len()];
    for candidate in candidates {
        let (cells, levels) = &mut levels_by_kind[candidate.kind_index()];
        let level = scale.to_level(candidate.kind_index(), candidate.key);
        for offset in candidate.get_offsets(tile).iter().copied().filter(|offset| mask.contains(*offset)) {
            cells.insert(offset);
            levels[usize::from(offset)] = level.max(levels[usize::from(offset)]);
        }
    }
    (0..)
        .zip(levels_by_kind)
        .filter(|(_, (cells, _))| *cells != CellMask::default())
        .map(|(kind, (cells, levels))| HeldLevels {
            cells: EncodedTile::new(tile, &cells),
            kind,
            levels: cells.iter().map(|offset| levels[usize::from(offset)]).collect(),
        })
        .collect()
}

/// Returns each tile of a forecast's targets with its weight `elapsed_s` after the forecast.
pub fn iter_weights(
    forecast: &Forecast,
    tuning: &Tuning,
    elapsed_s: f32,
) -> impl Iterator<Item = (Tile, CellMask, f32)> {
    let targets = forecast.targets.iter().filter(|target| (0.0..=1.0).contains(&target.probability));
    targets
        .flat_map(move |target| {
            let weight = compute_weight(tuning, target.probability, target.delay_s as f32, elapsed_s);
            target.tiles.iter().map(EncodedTile::to_mask).map(move |(tile, mask)| (tile, mask, weight))
        })
        .take(MAX_TILE_COUNT)
}

/// Adds a robot's weights and levels to `selection`, for a delivery `elapsed_s` after its demand. Tiles for which
/// `adjust_weight(tile, weight)` is zero are left out.
pub fn add_robot_demand(
    selection: &mut Selection,
    receiver: u32,
    forecast: &Forecast,
    issued_at: Timestamp,
    elapsed_s: f32,
    mut adjust_weight: impl FnMut(Tile, f32) -> f32,
) {
    let config = selection.config();
    for (tile, mask, weight) in iter_weights(forecast, &config.tuning, elapsed_s) {
        let weight = adjust_weight(tile, weight);
        if weight > 0.0 {
            selection.add_demand(receiver, tile, &mask, weight);
        }
    }
    let scale = LevelScale::new(&config.fleet, issued_at);
    for held in forecast.holdings.iter().filter(|held| (held.kind as usize) < config.fleet.model.kinds.len()) {
        let ((tile, mask), kind_index) = (held.cells.to_mask(), held.kind as usize);
        let keys = held.levels.iter().map(|level| scale.to_key(kind_index, *level));
        selection.add_held_keys(receiver, tile, kind_index, mask.iter().zip(keys));
    }
}

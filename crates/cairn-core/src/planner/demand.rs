//! A robot's forecast: writing it from targets and holdings, and reading it into a selection.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, Region, TILE_CELL_COUNT, Tile};
use cairn_model::item::Item;
use cairn_model::record_body::{Demand, EncodedHoldings, EncodedTarget, Forecast, decode_region, encode_region};
use cairn_model::value::KindSet;
use prost::Message;
use smallvec::SmallVec;

use super::holdings::{Holdings, Precision, TileLevels, encode_block, encode_holdings, raise_levels};
use super::index::TileIndex;
use super::level::{LevelScale, get_level_values};
use super::need::TileNeed;
use super::timing::{EntryTiming, PASS_RESUPPLY_S};

/// Bounds the planning work and memory that one robot can cause: 20,000 km² at resolution 10.
pub const MAX_TILE_COUNT: usize = 4096;
pub const MAX_FORECAST_BYTES: usize = 512 * 1024;
/// A predicted area of up to this many tiles is sent as its index. The receiver then computes its cells, which for a
/// whole watershed would take 25 ms at the start of a pass.
const MAX_INDEXED_TILE_COUNT: usize = 32;
/// At most what a tile's id and the length of its block take in [`cairn_model::record_body::EncodedHoldings`].
const BLOCK_OVERHEAD_BYTES: usize = 11;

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

    /// Returns how exactly a forecast states the levels that the robot holds here.
    pub fn get_precision(&self) -> Precision {
        if self.is_predicted { Precision::for_weight(self.compute_weight()) } else { Precision::default() }
    }

    pub fn get_region<'a>(&'a self, fleet: &'a Fleet) -> Option<&'a Arc<Region>> {
        self.region.as_ref().or_else(|| Some(fleet.areas.get(self.area? as usize)?.get_region()))
    }

    pub fn iter_tiles<'a>(&'a self, fleet: &'a Fleet) -> impl Iterator<Item = (&'a Tile, &'a CellMask)> {
        self.get_region(fleet).into_iter().flat_map(|region| &region.tiles)
    }

    /// A declared target always has its cells, because the receiver's manifest may number the areas differently.
    pub fn encode(&self, fleet: &Fleet) -> EncodedTarget {
        let is_named = self.is_predicted && self.region.is_none();
        let region = self.get_region(fleet).filter(|region| !is_named || region.tiles.len() > MAX_INDEXED_TILE_COUNT);
        EncodedTarget {
            probability: self.timing.probability,
            delay_s: self.timing.delay_s as u32,
            later_rate_per_hour: self.timing.later_rate_per_hour,
            later_delay_s: self.timing.later_delay_s as u32,
            is_predicted: self.is_predicted,
            tiles: region.map_or_else(Vec::new, |region| encode_region(region)),
            area: self.area,
        }
    }

    /// Returns `None` if a number of `encoded` is out of range.
    pub fn decode(encoded: &EncodedTarget) -> Option<Self> {
        Some(Self {
            area: encoded.area,
            region: (!encoded.tiles.is_empty()).then(|| Arc::new(decode_region(&encoded.tiles))),
            kinds: KindSet::ALL,
            timing: EntryTiming::parse(encoded)?,
            is_predicted: encoded.is_predicted,
        })
    }
}

/// Returns the first `max_count` tiles of `targets`, as targets that each have at least one.
pub fn limit_tiles(
    targets: impl Iterator<Item = Target>,
    fleet: &Fleet,
    max_count: usize,
) -> impl Iterator<Item = (Target, Arc<Region>)> {
    let mut remaining_count = max_count;
    targets.filter_map(move |mut target| {
        let mut region = (remaining_count > 0).then(|| target.get_region(fleet))??.clone();
        if region.tiles.len() > remaining_count {
            let tiles = region.tiles.iter().take(remaining_count).map(|(tile, mask)| (*tile, *mask)).collect();
            region = Arc::new(Region { tiles });
            target.region = Some(region.clone());
        }
        remaining_count -= region.tiles.len();
        (!region.tiles.is_empty()).then_some((target, region))
    })
}

/// What a forecast says of one tile.
#[derive(Clone, Default)]
struct TileDescription {
    /// The cells of each target, with the kinds and the precision that it needs.
    needs: SmallVec<[(CellMask, KindSet, Precision); 1]>,
    block: Vec<u8>,
}

impl TileDescription {
    fn count_bytes(&self) -> usize {
        if self.block.is_empty() { 0 } else { BLOCK_OVERHEAD_BYTES + self.block.len() }
    }

    /// An encoded target has no kinds. Instead, a cell counts as holding the highest level of each kind that is not needed.
    fn encode_levels(&mut self, levels_by_kind: &mut [TileLevels]) {
        let cells = self.needs.iter().fold(CellMask::default(), |cells, (mask, ..)| cells | *mask);
        for (kind_index, levels) in levels_by_kind.iter_mut().enumerate() {
            let needs = self.needs.iter().filter(|(_, kinds, _)| kinds.contains_index(kind_index));
            let needed = needs.fold(CellMask::default(), |needed, (mask, ..)| needed | *mask);
            if needed != cells {
                let excluded = cells.iter().filter(|offset| !needed.contains(*offset));
                excluded.for_each(|offset| levels[usize::from(offset)] = u8::MAX);
            }
        }
        let precision = self.needs.iter().map(|(.., precision)| *precision).min().unwrap_or_default();
        self.block = encode_block(levels_by_kind, &cells, precision);
    }
}

/// Encodes the first `targets` that fit in `budget_bytes`, with the levels held in them. The first target may exceed the
/// budget, and is cut off at [`MAX_FORECAST_BYTES`].
pub fn build_forecast(
    targets: &[Target],
    index: &TileIndex,
    fleet: &Fleet,
    budget_bytes: usize,
    now: Timestamp,
) -> Forecast {
    let scale = LevelScale::new(fleet, now);
    let mut levels_by_kind = vec![[0; TILE_CELL_COUNT]; fleet.model.kinds.len()];
    let mut descriptions: BTreeMap<Tile, TileDescription> = BTreeMap::new();
    let mut encoded_targets = Vec::new();
    let mut total_bytes = 0;
    for (target, region) in limit_tiles(targets.iter().cloned(), fleet, MAX_TILE_COUNT) {
        let mut encoded = target.encode(fleet);
        let tiles = std::mem::take(&mut encoded.tiles);
        total_bytes += prost::encoding::message::encoded_len(1, &encoded);
        let mut changes = Vec::new();
        for (tile, mask) in &region.tiles {
            let mut description = descriptions.get(tile).cloned().unwrap_or_default();
            total_bytes -= description.count_bytes();
            description.needs.push((*mask, target.kinds, target.get_precision()));
            levels_by_kind.as_flattened_mut().fill(0);
            raise_levels(&mut levels_by_kind, *tile, index, &scale);
            description.encode_levels(&mut levels_by_kind);
            total_bytes += description.count_bytes();
            total_bytes += tiles.get(changes.len()).map_or(0, |cells| prost::encoding::message::encoded_len(3, cells));
            if total_bytes > MAX_FORECAST_BYTES {
                break;
            }
            changes.push((*tile, description));
        }
        if total_bytes > budget_bytes.min(MAX_FORECAST_BYTES) && !encoded_targets.is_empty() {
            break;
        }
        encoded.tiles = tiles.into_iter().take(changes.len()).collect();
        encoded_targets.push(encoded);
        descriptions.extend(changes);
    }
    let blocks = descriptions.into_iter().map(|(tile, description)| (tile, description.block));
    let kind_count = fleet.model.kinds.len();
    let excludes_newer_kinds = targets.iter().any(|target| !target.kinds.contains_index(kind_count));
    let holdings =
        EncodedHoldings { kind_count: excludes_newer_kinds.then_some(kind_count as u32), ..encode_holdings(blocks) };
    Forecast { targets: encoded_targets, holdings }
}

/// Returns the value of everything that `index` has in `region`.
pub fn compute_region_value(region: &Region, index: &TileIndex, fleet: &Fleet, now: Timestamp) -> f32 {
    let scale = LevelScale::new(fleet, now);
    let values = get_level_values();
    let mut value = 0.0;
    for (tile, mask) in &region.tiles {
        let mut levels_by_kind = vec![[0; TILE_CELL_COUNT]; fleet.model.kinds.len()];
        raise_levels(&mut levels_by_kind, *tile, index, &scale);
        for (kind, levels) in fleet.model.kinds.iter().zip(&levels_by_kind) {
            let held = mask.select_nonzero(levels).iter().map(|offset| levels[usize::from(offset)]);
            value += kind.weight as f32 * held.map(|level| values[usize::from(level)]).sum::<f32>();
        }
    }
    value
}

/// A robot's forecast, as its receiver reads it.
#[derive(Default)]
pub struct RobotDemand {
    /// Each with its cells.
    targets: Vec<(Target, Arc<Region>)>,
    /// Each tile of each target, with the target's index, by tile. Placement does not need it.
    tiles: OnceLock<Vec<(Tile, usize)>>,
    holdings: Holdings,
}

impl RobotDemand {
    pub fn new(demand: &Demand, fleet: &Fleet) -> Self {
        let Forecast { targets, holdings } = Forecast::decode(demand.forecast.clone()).unwrap_or_default();
        Self {
            targets: limit_tiles(targets.iter().filter_map(Target::decode), fleet, MAX_TILE_COUNT).collect(),
            tiles: OnceLock::new(),
            holdings: Holdings::new(holdings, LevelScale::new(fleet, demand.issued_at)),
        }
    }

    /// Returns each target with its cells.
    pub fn targets(&self) -> &[(Target, Arc<Region>)] {
        &self.targets
    }

    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    fn get_tiles(&self) -> &[(Tile, usize)] {
        self.tiles.get_or_init(|| {
            let mut tiles = Vec::new();
            for (index, (_, region)) in self.targets.iter().enumerate() {
                tiles.extend(region.tiles.keys().map(|tile| (*tile, index)));
            }
            tiles.sort_unstable();
            tiles
        })
    }

    pub fn iter_tiles(&self) -> impl Iterator<Item = Tile> {
        self.get_tiles().chunk_by(|left, right| left.0 == right.0).map(|entries| entries[0].0)
    }

    fn iter_tile_targets(&self, tile: Tile) -> impl Iterator<Item = &(Target, Arc<Region>)> {
        let tiles = self.get_tiles();
        let entries = tiles[tiles.partition_point(|entry| entry.0 < tile)..].iter();
        entries.take_while(move |entry| entry.0 == tile).map(|(_, index)| &self.targets[*index])
    }

    /// `tiles` are ascending.
    pub fn contains_any_tile(&self, mut tiles: &[Tile]) -> bool {
        let mut own = self.get_tiles();
        while let Some(first) = tiles.first() {
            own = &own[own.partition_point(|(tile, _)| tile < first)..];
            let Some((next, _)) = own.first() else { return false };
            if next == first {
                return true;
            }
            tiles = &tiles[tiles.partition_point(|tile| tile < next)..];
        }
        false
    }

    /// Returns whether every target that `item` may cover is only predicted.
    pub fn is_speculative(&self, item: &Item) -> bool {
        let mut targets = item.cells.iter_tiles().flat_map(|(tile, _)| self.iter_tile_targets(tile));
        targets.all(|(target, _)| target.is_predicted)
    }

    /// Returns the cells of each target in `tile`, with its weight for a delivery `elapsed_s` after the forecast.
    pub fn iter_weights(&self, tile: Tile, elapsed_s: f32) -> impl Iterator<Item = (CellMask, f32)> {
        self.iter_tile_targets(tile).map(move |(target, region)| {
            (region.tiles[&tile], target.timing.compute_weight(elapsed_s, PASS_RESUPPLY_S))
        })
    }

    /// Adds `weights`, and the levels that the robot holds in `tile`, to `need`.
    pub fn describe_need(&self, need: &mut TileNeed, tile: Tile, weights: impl Iterator<Item = (CellMask, f32)>) {
        weights.for_each(|(mask, weight)| need.add_demand(&mask, weight));
        if need.has_demand {
            self.holdings.raise_levels(&mut need.levels, tile, &need.scale);
        }
    }
}

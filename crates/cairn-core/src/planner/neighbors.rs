//! Robots as each other's cache, through a satellite that has links to both.
//!
//! Neighbours often share a pass, and between them hold most of what one of them lacks. The satellite shortens a robot's
//! demand to its weightiest targets, counts its own cache as delivered, and sends the result to the neighbours. They
//! upload what it still lacks, and the satellite passes that on in the same pass. No station takes part.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};
use cairn_model::record_body::{Demand, EncodedTarget, EncodedTile, Forecast};
use prost::Message as _;

use super::demand::{RobotDemand, encode_held_levels, raise_levels};
use super::index::TileIndex;
use super::level::LevelScale;
use super::timing::{EntryTiming, PASS_RESUPPLY_S};

/// Further targets gain nothing measurable: see journal/neighbor-copies.md.
const MAX_TARGET_COUNT: usize = 4;
/// Bounds the message at about 80 KB for three kinds, and a neighbour's work.
const MAX_TILE_COUNT: usize = 64;
/// One demand goes to at most this many neighbours, so the work per pass does not grow with the density of robots.
pub const MAX_NEIGHBOR_COUNT: usize = 8;

/// What one robot lacks beyond the cache of the satellite above it.
pub struct UnmetDemand {
    tiles: BTreeSet<Tile>,
    demand: Demand,
}

impl UnmetDemand {
    /// `forecast` is that of `demand`, and `cache` what the satellite holds. Returns `None` if the robot wants nothing.
    pub fn new(
        demand: &Demand,
        forecast: &RobotDemand,
        cache: &TileIndex,
        fleet: &Fleet,
        now: Timestamp,
    ) -> Option<Self> {
        let mut targets = demand.decode_targets();
        let get_weight = |target: &EncodedTarget| {
            EntryTiming::parse(target).map_or(0.0, |timing| timing.compute_weight(0.0, PASS_RESUPPLY_S))
        };
        targets.sort_by(|left, right| get_weight(right).total_cmp(&get_weight(left)));
        targets.truncate(MAX_TARGET_COUNT);
        let mut masks = BTreeMap::<Tile, CellMask>::new();
        let mut remaining_count = MAX_TILE_COUNT;
        for target in &mut targets {
            target.tiles.truncate(remaining_count);
            remaining_count -= target.tiles.len();
            for (tile, mask) in target.tiles.iter().map(EncodedTile::to_mask) {
                masks.entry(tile).or_default().0.iter_mut().zip(mask.0).for_each(|(word, other)| *word |= other);
            }
        }
        if masks.is_empty() || !demand.min_score.is_finite() {
            return None;
        }
        let scale = LevelScale::new(fleet, now);
        let mut holdings = Vec::new();
        for (&tile, mask) in &masks {
            let mut levels_by_kind = vec![[0; TILE_CELL_COUNT]; fleet.model.kinds.len()];
            for (kind_index, levels) in levels_by_kind.iter_mut().enumerate() {
                forecast.read_levels(tile, kind_index, &scale, levels);
            }
            raise_levels(&mut levels_by_kind, tile, cache, &scale);
            holdings.extend(encode_held_levels(&levels_by_kind, tile, mask));
        }
        let forecast = Forecast { targets, holdings }.encode_to_vec().into();
        let demand = Demand { issued_at: now, min_score: demand.min_score, forecast, ..Demand::default() };
        Some(Self { tiles: masks.into_keys().collect(), demand })
    }

    pub fn get_demand(&self) -> &Demand {
        &self.demand
    }

    /// Returns whether a robot whose own forecast is `forecast` may hold some of this, because it prefetches that ground.
    pub fn overlaps(&self, forecast: &RobotDemand) -> bool {
        self.tiles.iter().any(|tile| forecast.contains_tile(*tile))
    }
}

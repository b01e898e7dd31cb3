//! Robots as each other's cache, through a satellite that has links to both.
//!
//! Neighbours often share a pass, and between them hold most of what one of them lacks. The satellite shortens a robot's
//! demand to its weightiest targets, counts its own cache as delivered, and sends the result to the neighbours. They
//! upload what it still lacks, and the satellite passes that on in the same pass. No station takes part.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{Region, TILE_CELL_COUNT, Tile};
use cairn_model::record_body::{Demand, Forecast};
use prost::Message as _;

use super::demand::{RobotDemand, limit_tiles};
use super::holdings::{encode_block, encode_holdings, raise_levels};
use super::index::TileIndex;
use super::level::LevelScale;
use super::requests::RequestedPayloads;

/// Further targets gain nothing measurable, and two lose 0.006 of recall in an outage: see journal/control-bytes.md.
const MAX_TARGET_COUNT: usize = 4;
/// Bounds the message at about 70 KB for three kinds, and a neighbour's work.
const MAX_TILE_COUNT: usize = 64;
/// A larger request for scans is left out. It lists about 16,000 that the robot or the satellite has.
const MAX_REQUEST_BYTES: usize = 32 * 1024;
/// One demand goes to at most this many neighbours, so the work per pass does not grow with the density of robots.
pub const MAX_NEIGHBOR_COUNT: usize = 8;

/// What one robot lacks beyond the cache of the satellite above it.
pub struct UnmetDemand {
    tiles: Vec<Tile>,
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
        let mut weightiest = Vec::from_iter(forecast.targets().iter().map(|(target, _)| target));
        weightiest.sort_by(|left, right| right.compute_weight().total_cmp(&left.compute_weight()));
        let mut targets = Vec::new();
        let mut cells = Region::default();
        // By tile: that of its weightiest target.
        let mut precisions = BTreeMap::new();
        for (target, region) in
            limit_tiles(weightiest.into_iter().take(MAX_TARGET_COUNT).cloned(), fleet, MAX_TILE_COUNT)
        {
            targets.push(target.encode(fleet));
            cells.insert_all(&region);
            region.tiles.keys().for_each(|tile| _ = precisions.entry(*tile).or_insert(target.get_precision()));
        }
        if targets.is_empty() || !demand.min_score.is_finite() {
            return None;
        }
        let scale = LevelScale::new(fleet, now);
        let holdings = encode_holdings(cells.tiles.iter().map(|(&tile, mask)| {
            let mut levels_by_kind = vec![[0; TILE_CELL_COUNT]; fleet.model.kinds.len()];
            forecast.holdings().raise_levels(&mut levels_by_kind, tile, &scale);
            raise_levels(&mut levels_by_kind, tile, cache, &scale);
            (tile, encode_block(&levels_by_kind, mask, precisions[&tile]))
        }));
        let forecast = Forecast { targets, holdings }.encode_to_vec().into();
        let tiles = Vec::from_iter(cells.tiles.into_keys());
        let request = RequestedPayloads::decode(demand.payload_request.clone());
        let request = request.select_unmet_scans(&tiles, &fleet.model, cache);
        let encoded = (!request.is_empty()).then(|| request.encode().encode_to_vec());
        let payload_request = encoded.filter(|bytes| bytes.len() <= MAX_REQUEST_BYTES).unwrap_or_default().into();
        let demand =
            Demand { issued_at: now, min_score: demand.min_score, forecast, payload_request, ..Demand::default() };
        Some(Self { tiles, demand })
    }

    pub fn get_demand(&self) -> &Demand {
        &self.demand
    }

    /// Returns whether a robot whose own forecast is `forecast` may hold some of this, because it prefetches that ground.
    pub fn overlaps(&self, forecast: &RobotDemand) -> bool {
        forecast.contains_any_tile(&self.tiles)
    }
}

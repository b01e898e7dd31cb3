//! What a robot asks for beside its forecast: the headers of the ground around it, and payloads that add no value.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{Cell, Region, Tile};
use cairn_model::value::KindSet;
use prost::Message as _;
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::headers::HeaderInterest;
use crate::intents::Intents;
use crate::planner::demand::Target;
use crate::planner::requests::{RequestedPayloads, ScanRanking};
use crate::planner::retention::Gains;
use crate::planner::strategy::get_strategy;
use crate::planner::timing::EntryTiming;
use crate::planner::track::to_coord;
use crate::services::Services;

/// A delivery counts for an occupied area if it arrives within about this time.
const EXPECTED_STAY_S: f32 = 3600.0;
/// In the cache, the visible ground of a scan in a declared area has about the weight of the next intent. Otherwise a full
/// robot would evict the only scan of its route for ground that it may never enter.
const DECLARED_GROUND_WEIGHT: f32 = 0.2;
/// This many of the likeliest predicted areas get headers of any age, as a declared one does.
const HISTORY_AREA_COUNT: usize = 2;
/// While no station is in reach, or satellites keep too few headers, a robot requests this radius and its whole forecast.
/// In an outage of all stations, header recall is 0.004 lower at 40 km, and 0.008 lower again at 10 km.
const RELAY_RADIUS_M: f64 = 80_000.0;

/// An area that the robot is in.
struct OccupiedArea {
    /// `None` for the region of a withdrawn intent.
    index: Option<u32>,
    region: Arc<Region>,
}

/// Returns the named areas that contain the robot, and the regions of its last withdrawn intents that do.
fn list_occupied_areas(services: &Services, intents: &Intents) -> Vec<OccupiedArea> {
    let fleet = services.context.fleet();
    let Some(position) = services.location.get_position() else { return Vec::new() };
    let named = fleet.areas.iter_containing(to_coord(position));
    let mut areas: Vec<_> =
        named.map(|(index, area)| OccupiedArea { index: Some(index), region: area.get_region().clone() }).collect();
    let cell = Cell::from_position(position, fleet.model.resolution);
    for region in intents.iter_withdrawn_regions().filter(|region| region.contains(cell)) {
        let index = fleet.find_area(region);
        if areas.iter().all(|area| area.region != *region && (index.is_none() || area.index != index)) {
            areas.push(OccupiedArea { index: None, region: region.clone() });
        }
    }
    areas
}

/// Returns a target for the distinct kinds of each area that the robot is in. It sees the rest of the ground itself.
pub fn list_occupied_targets(services: &Services, intents: &Intents) -> Vec<Target> {
    let context = &services.context;
    // A kind that a newer manifest adds may be distinct too.
    let newer_kinds = u64::MAX.unbounded_shl(context.fleet().model.kinds.len() as u32);
    let to_target = |area: OccupiedArea| Target {
        area: area.index,
        region: Some(area.region),
        kinds: KindSet(context.fleet().model.get_distinct_kinds().0 | newer_kinds),
        timing: EntryTiming {
            probability: context.tuning().occupied_demand,
            delay_s: EXPECTED_STAY_S,
            ..EntryTiming::default()
        },
        is_predicted: false,
    };
    list_occupied_areas(services, intents).into_iter().map(to_target).collect()
}

/// Returns the value of `Demand::payload_request`.
pub fn encode_payload_request(services: &Services, intents: &Intents) -> Bytes {
    let mut request = build_payload_request(services, intents);
    request.set_holdings(services.inventory.held(), services.inventory.index(), services.context.fleet());
    if request.is_empty() { Bytes::new() } else { request.encode().encode_to_vec().into() }
}

/// Raises the `gains` by which the cache is evicted to what the robot's own request gives each payload. It also keeps
/// the scans of the areas that it is in, because a client withdraws an intent on entering.
pub fn raise_requested_gains(services: &Services, intents: &Intents, gains: &mut Gains) {
    let (Context { config, now, .. }, index) = (&services.context, services.inventory.index());
    let request = build_payload_request(services, intents);
    let mut occupied = RequestedPayloads::default();
    if get_strategy(config.policy).ranks_by_marginal_gain() {
        list_occupied_areas(services, intents).iter().for_each(|area| occupied.add_region(&area.region, KindSet::ALL));
    }
    let ranking = ScanRanking::new(config, index, 0.0, *now);
    let requested = (request.rank_distinct(config, index, |_| false, 0.0, *now).into_iter())
        .chain(ScanRanking { ground_weight: DECLARED_GROUND_WEIGHT, ..ranking }.rank_scans(&request, |_| false))
        .chain(ranking.rank_scans(&occupied, |_| false));
    for requested in requested {
        let gain = gains.entry(requested.item.alias).or_default();
        *gain = requested.gain.max(*gain);
    }
    // A named payload is evicted after every other, whatever their sizes.
    gains.extend(request.named().iter().map(|alias| (alias, f32::MAX)));
}

/// Returns the payloads that the intents name, and the distinct ones of the declared and occupied areas. The baseline
/// policies request none.
fn build_payload_request(services: &Services, intents: &Intents) -> RequestedPayloads {
    if !get_strategy(services.context.config.policy).ranks_by_marginal_gain() {
        return RequestedPayloads::default();
    }
    let (fleet, now) = (services.context.fleet(), services.context.now);
    let mut request = RequestedPayloads::from_intents(intents.iter_current(now));
    let occupied_areas = list_occupied_areas(services, intents);
    occupied_areas.iter().for_each(|area| request.add_region(&area.region, fleet.model.get_distinct_kinds()));
    // An observation at the edge of a named area may cover none of its cells. These come last in the limit on tiles.
    let declared = intents.iter_current(now).map(|intent| (fleet.find_area(&intent.region), intent.kinds));
    let occupied = occupied_areas.iter().map(|area| (area.index, fleet.model.get_distinct_kinds()));
    for (index, kinds) in declared.chain(occupied) {
        if let Some(area) = index.and_then(|index| fleet.areas.get(index as usize)) {
            request.add_region(area.get_search_region(), kinds);
        }
    }
    request
}

/// `targets` is the robot's forecast.
pub fn build_header_interest(services: &Services, intents: &Intents, targets: &[Target]) -> HeaderInterest {
    let context = &services.context;
    let position = services.location.get_position();
    let fleet = context.fleet();
    let own_tile = position.map(|position| Cell::from_position(position, fleet.model.resolution).split().0);
    let mut listed_tiles = FxHashSet::from_iter(own_tile);
    let mut list_new_tiles = |index, region: &Region| {
        Vec::from_iter(list_search_tiles(fleet, index, region).into_iter().filter(|tile| listed_tiles.insert(*tile)))
    };
    let mut declared_tiles = Vec::from_iter(own_tile);
    declared_tiles.extend(
        list_occupied_areas(services, intents).iter().flat_map(|area| list_new_tiles(area.index, &area.region)),
    );
    let mut current_intents = Vec::from_iter(intents.iter_current(context.now));
    current_intents.sort_by_key(|intent| intent.expected_at);
    let mut intent_tiles =
        current_intents.iter().map(|intent| list_new_tiles(fleet.find_area(&intent.region), &intent.region));
    // The intent of an area that the robot is in adds no tile.
    declared_tiles.extend(intent_tiles.find(|tiles| !tiles.is_empty()).unwrap_or_default());
    let next_tile_count = declared_tiles.len();
    declared_tiles.extend(intent_tiles.flatten());
    let (mut radius_m, mut area_count) = (context.tuning().header_radius_m, context.tuning().header_area_count);
    if services.headers.is_unsupplied(context.now) {
        (radius_m, area_count) = (radius_m.max(RELAY_RADIUS_M), usize::MAX);
    }
    let predicted = targets.iter().filter(|target| target.is_predicted).take(area_count);
    let mut predicted_tiles =
        predicted.filter_map(|target| Some(list_search_tiles(fleet, target.area, target.get_region(fleet)?)));
    HeaderInterest {
        position,
        radius_m,
        declared_tiles,
        next_tile_count,
        likely_tiles: predicted_tiles.by_ref().take(HISTORY_AREA_COUNT).flatten().collect(),
        predicted_tiles: predicted_tiles.flatten().collect(),
    }
}

/// A query of the named area `index` also searches a margin around it, which other regions already include.
fn list_search_tiles(fleet: &Fleet, index: Option<u32>, region: &Region) -> Vec<Tile> {
    let area = index.and_then(|index| fleet.areas.get(index as usize));
    area.map_or(region, |area| area.get_search_region()).tiles.keys().copied().collect()
}
